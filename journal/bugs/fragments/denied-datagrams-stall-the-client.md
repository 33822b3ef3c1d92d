# Denied datagrams of alternating direction stalled the client

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** an independent test of the clients.

**Symptom.** Under 3 M denied datagrams a second on one tuple, A to B and B to A in turn, the client's thread fell about 100 ms behind its input. In one direction it fell 2 ms behind.

**Cause.** Opposite datagrams wait for each other until one is accepted as `established`, which a denied flow never is. So each waited for a quarter
of `suspicion_timeout_ms`, and took the client's slow path.

**Fix.** They also travel together once both directions have been denied in a row. Neither can then create a record that changes the other's verdict.

**Wrong guess.** That removing the first packet from a `std::vector` caused it. A `Fifo`, which stays, made no measurable difference.

**Test.** `denied_datagrams_of_both_directions_take_few_round_trips`. On a busy machine at 6 M datagrams a second, the lag fell from 112 to 174 ms to 6, 8 and 61 ms.

**Cost.** If a policy load then permits the flow while its datagrams stay in flight, a re-sent first one can get `established` for `new`.
[Write results](../resends/resent-packet-changes-its-result.md) have since fixed that.

**Other verdicts.** An independent test of this fix found the same lag for SCTP data without a record, and for datagrams of which one direction is refused.
Only `drop policy` counted as a denial. Now every verdict does that shows that no record was created: all but `new` and `timeout`.
See `unknown_chunks_of_both_directions_take_few_round_trips` and `refused_datagrams_of_both_directions_take_few_round_trips`.
