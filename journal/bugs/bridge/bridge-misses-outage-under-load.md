# Under load, the bridge did not notice an outage

**Found by.** An independent test of the clients and connectors.

**Symptom.** With all service cards paused and a loaded interface card, the links stayed up in 40 of 40 samples.

**Cause.** The interface card refused the probes as `overload`, which counted as an answer.

**Fix.** Only a probe's `accept` or `drop` counts.

An independent test of that fix then saw false outages under a partial overload: an idle thread needed only seven refused probes in a row.
Each check now sends 32 probes, to different partitions.

**Test.** `refused_probe_is_no_answer`, `test_idle_bridge_has_no_outage_while_a_service_card_answers`.

**Cost.** An overload that accepts no frame of a thread and refuses all its probes for 2 s also takes the links down.
