# A re-sent packet could act twice, not at all, or with another verdict

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Found by** independent tests of [the earlier fixes](resent-packet-acts-twice.md), and by simulator seeds 917 and 9001319.

**Symptoms.** Each needs a card's failure between two attempts.

- Two clients had a FIN or RST of one direction pending, and the re-sent one acted twice or not at all.
- An RST that a reply had made stale was accepted, if its record was then deleted.
- A SYN, an RST or a flow's first datagram changed between `new` and `established`.
- A duplicate of a challenge ACK left the record in `LAST_ACK`.
- A deletion could not tell whether it had found a record, and deleted the tuple's next connection.

**Cause.** No card knew which packet had made a write. Each special rule guessed that from the record, and left a smaller case.

**Fix.** Rule 18: a packet has a number, and each copy logs the number and the verdict of each write (`conntrack/result_log.h`). The two-step close
and the guesses for challenge ACKs, deletions and loads are gone. The design had been rejected for two reasons:

| Objection | Answer |
|---|---|
| Reads that precede a write would have to be replicated | Rule 17 stays, so only payloads can. A result keeps the state that its packet found, which decides an earlier payload of the same ingress |
| A client may re-send after any pause | The log knows how far back it is complete. An older packet that could act gets `timeout` |

**Attempts that failed**, all in the simulator, whose checker no longer excuses any re-sent packet of a connection:

| First form | Failure |
|---|---|
| A logged packet had no effect at all | A merge had made the record forget that the packet's number was current, so a right RST closed nothing (seed 4578) |
| A payload that would have created the record before a later packet's write was decided anew | Its first attempt had been refused, so it acted out of order (seed 3713). It now gets `timeout` |
| An incomplete owner held a re-sent lookup | Later lookups overtook it (seeds 9018203, 9018900 and 9019024) |
| Only writes that changed the record had a result | `rule_6_resent_miss_overrides_its_first_attempt` got `timeout`, because a retired copy had a result of the packet and the owner none |

**Without a result,** a payload that changed no state was decided anew, so a flow's first datagram could get `established` for `new`. [A time in the record](three-seeds-give-a-wrong-udp-verdict.md) has fixed that
(`first_datagram_keeps_its_reason_after_its_result_is_gone`), and the checker no longer excuses a payload that has waited for `max_hold_ms`.

**What is left.** A re-sent TCP segment of a steady record skips the log, so it counts as a
duplicate on the wire. A declared loss also loses the results (seed 21769). Giving `timeout` to every older packet then was tried, and failed
`retired_copy_survives_the_death_of_the_last_card_during_its_backfill`.

**Cost.**

- 4 bytes for each request, 16 for each client batch, and 8 for each packet's write. The wire protocol changes.
- About 29 bytes for each result on both copies: up to 15 MB for a card, or 3.6 bytes for each record of a limit above 4 million.
- A backfill also copies 16 bytes for each write of the last `max_hold_ms`.
- Re-sent datagrams leave the steady path. An incomplete owner holds a re-sent control packet until its merge ends.
- A FIN, an RST and an SCTP control chunk take one request and one write again, instead of two.

**Tests.** Seven tests of `InterleavedResendTest` were expected failures. `WriteResultTest` takes a result through a failover, a move and a merge, and
past its retention or an overflow in a flood. `ResultLogTest` covers the bounds.
