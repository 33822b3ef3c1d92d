# A crash during the failover of a cut failed packets until the cut ended

**Found by** an independent test of cuts, in which 11 to 15% of the connections timed out.

**How it shows.** A card of the serving side crashes before the cut's repair has ended. With 0 + 3 + 3 service cards, 13 to 36% of the saved packets then failed while the cut lasted, in 6 of 8 simulated runs. With a third service host, 1 to 8% did in 5 of 20 runs under light traffic.

**Cause.** It is a second failure. The new owner has the latest writes, the other records are in a retired copy across the cut, and the merge needs a link between the two.

**Fix.** The leader reaches both sides, or it would have suspected one for silence. So `MergeDetour` repeats a stream through the leader once it has been silent for half of `suspicion_timeout_ms` with unacknowledged items of a merge.
The stream already tolerates duplicates, gaps and late messages, so the link keeps its own state, and the leader may drop whatever it has no room for. One message of 16 KiB is in flight per pair of cards.

| Variant | Result |
|---|---|
| A detour for every stream to a card that is suspected for its links | Rejected on paper: its streams would drain, so it would stop reporting its peers, and rejoin during the cut |
| No detour while a session fence exists, since rule 15 lets no item overtake one | No change. The interface card behind the cut keeps rejoining, and each time adds a fence of 4 s |
| **All fences precede each message, which names them by a number** | No failed packet from 8 s after the crash in 48 of 48 seeds, and from 1 s after it in 12 of 12 |

A card that has used the detour sends its next items at once, because merges are requested in windows, and each would otherwise wait for the timer twice.

With real processes, 300,000 connections and 10,000 packets a second, 120,000 and 135,000 packets timed out until the end of two runs. With the detour, 1 and 117 did, all within two seconds.
The suspected cards then rejoined once, since their streams had drained, and went again without a failed packet.

**Cost.** A test of an empty map in each duty cycle, and one more case in the dispatch of messages. A merge from a paused card sends the leader up to 16 KiB twice per `suspicion_timeout_ms`.
The detour does not help if the leader is on one side of the cut.

**Tests.** `crash_during_the_failover_of_a_cut_causes_no_lasting_outage` and `merge_across_a_cut_ends_within_a_second`.
