# Reopened records bypassed the unconfirmed quota

**Found by** an independent test of the core.

**Symptom.** On four cards with a capacity of 100,000, one outside address sent a SYN and an RST on 40,000 tuples, and then repeated the
SYNs. Each card held 10,000 unconfirmed records with a quota of 8,422, and refused every other new connection.

**Cause.** Admission control ran only when a record was inserted. A closed record is outside the quota, and the write that reopened it
entered the quota unchecked and uncounted.

**Fix.** Every write from another state to an unconfirmed one passes admission control, and a refusal leaves the record unchanged. The rule
looks only at the two states, so it covers closed, expired, denied and loaded records alike.

After a server's RST, the SYN changes no state and the SYN-ACK reopens the record. Checking only the SYN was rejected: a flood could have any
number of SYNs admitted before its first SYN-ACK. So the SYN-ACK is checked, with the addresses of the original direction.

**Test.** `test_reopened_records_stay_within_the_quota` in `tests/cluster/test_reset_flood.py`. Before the fix, both variants refused 100 of 100 unrelated SYNs.

**Cost.** When room or time is short, a connection on a reused tuple can be refused like any other. Each one takes the full admission check; that was not timed.
