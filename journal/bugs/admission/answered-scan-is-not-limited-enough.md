# An answered scan failed saved packets on nearly full links

**Found by** an independent test of the limit on a flood's creations.

**Symptom.** Ordinary traffic filled links of 20 Mbit/s to three quarters. A scan of 22,000 SYNs a second, each answered by an RST, then failed 2 to 6% of the saved packets.

**Probable cause.** The share of new connections never falls below twice that of recent confirmations, however long the queue is. The admitted rate matched that minimum.

**Fix.** The minimum is halved once creations have congested a link for 3 s. [A lower minimum from the start](flood-delays-writes-of-saved-connections.md) got ordinary connections refused for one slow host, which is failed over before then.
The half still admits as many connections as are confirmed.

**Test.** `lasting_congestion_limits_a_scan_to_the_capacity_of_the_link` checks the limit, not the saved packets. The scan was not repeated with real processes, and its first 3 s are unchanged.
