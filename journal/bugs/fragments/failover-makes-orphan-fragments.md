# A failover or a reused identifier made orphans of accepted fragments

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by.** Independent tests of the bridge and of recorded client histories.

**Symptom.** With `suspicion_timeout_ms=400`, one paused card lost 10 to 18 fragments that were in order. With etcd's defaults, a
reordered datagram that reused an identifier lost its last fragment.

**Cause.** A read on a healthy card timed out while the preceding fragment waited for the failed one. A datagram waited
`max_hold_ms` / 4 for an older one that was waiting for its record, and with etcd that exceeded `fragment_timeout_ms`.

**Fix.** A run that follows a pending run of the same client waits for that run, and a read that times out is repeated while the
earlier fragments are pending there. For fragments at different clients, `up` and `join` choose a `fragment_timeout_ms` that
covers a failover, and an election with etcd. The wait for an older datagram that only lacks a fragment is at most 250 ms.

**Test.** `fragment_timeout_covers_a_failover`; `failover_beyond_the_fragment_timeout_makes_no_orphan` and
`long_max_hold_makes_no_orphan_after_an_identifier_is_reused` in `fragment_tracker_test.cpp`.

**Cost.** With etcd, an orphan waits 2.5 s by default.

**Rejected and remaining.** A cluster with stored or hand-written timeouts keeps its `fragment_timeout_ms`; `up` warns if it is
short.
