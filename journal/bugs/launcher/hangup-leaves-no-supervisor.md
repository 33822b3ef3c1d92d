# SIGHUP during `up` left a host without a supervisor

**Found by.** An independent test of the operator's tools.

**Symptom.** After a lost SSH session the cluster formed and looked healthy, but crashed processes never
restarted.

**Cause.** `Launch` handled only SIGINT and SIGTERM. It also restored their default actions shortly before the
supervisor started.

**Fix.** SIGHUP interrupts a launch too, unless it was ignored, as under `nohup`. The handlers stay until the
supervisor runs.

**Tests.** `test_hangup_interrupts_up_unless_it_is_ignored`.

**Cost.** None. After SIGKILL, which cannot be handled, `restart --crashed` starts the supervisor.
