# A load rejected Linux's secondary SCTP paths

**Found by** an independent test of the operator's tools.

**Symptom.** `conntrack --load-file` rejected `--state (null)` and `HEARTBEAT_ACKED`, and exited with 1.

**Cause.** The parser had only the names that Flowring prints. `conntrack -o save` has no name for the heartbeat states, and older kernels keep an answered path in `HEARTBEAT_ACKED`.

**Fix.** `HEARTBEAT_ACKED` loads as `ESTABLISHED`, which newer kernels use for it. `(null)` can be either heartbeat state, so the reply flag decides.

**Test.** `test_linux_states_of_a_secondary_sctp_path_load`.

**Cost.** None.
