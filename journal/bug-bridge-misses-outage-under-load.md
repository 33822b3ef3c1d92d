# Under load, the bridge did not notice an outage

**Found by.** An independent test of the clients and connectors.

**Symptom.** With all service cards paused and a loaded interface card, the links stayed up in 40 of 40 samples.

**Cause.** The interface card refused the probes as `overload`, which counted as an answer.

**Fix.** Only a probe's `accept` or `drop` counts.

**Test.** `refused_probe_is_no_answer`.

**Cost.** An overload that accepts no frame of a thread and refuses all its probes for 2 s also takes the links down.
