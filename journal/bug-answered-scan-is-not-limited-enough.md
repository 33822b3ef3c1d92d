# An answered scan fails saved packets on nearly full links

**Open. Found by** an independent test of the limit on a flood's creations.

**Symptom.** Ordinary traffic filled links of 20 Mbit/s to three quarters. A scan of 22,000 SYNs a second, each answered by an RST, then failed 2 to 6% of the saved packets.

**Probable cause.** The share of new connections never falls below twice that of recent confirmations, however long the queue is. The admitted rate matched that minimum.

**No fix was tried.** [A lower minimum](bug-flood-delays-writes-of-saved-connections.md) got ordinary connections refused for one slow host, so it would have to depend on the queue's age.

**Test.** `lasting_congestion_limits_a_scan_to_the_capacity_of_the_link` is expected to fail. It checks the limit, not the saved packets.
