# `init` found its port in use just after `down`

`test_single_host_restarts_alone_but_its_copy_needs_init` failed once on a busy machine. It follows the advice of a waiting `up`: `down`, and then `init --force`, which said `port=7400 ... is in use`.

**Cause.** A waiting `up` holds the locks of its ports, and looks for a `down` only every 250 ms. `down` did not wait for it. A script could meet this on an idle machine too.

**Fix.** Each command that starts processes holds a shared lock on `logs/`. `down` waits for that lock, for at most 10 s, since the command may be suspended.
`test_down_returns_once_a_waiting_up_has_released_its_ports` failed before.

**Rejected.** Letting the next command wait for a port's lock: it holds the directory's lock by then, which the earlier one may need in order to end.
