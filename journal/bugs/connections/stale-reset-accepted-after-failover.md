# A stale RST was accepted 680 ms after a failover

`simulator --seed 520017677` reported a wrong verdict on 393c0cb5, as the only one of 104,000 seeds. The cards were right, and the checker's bound on a record's lifetime was wrong.

| Time, ms | Flow 1, TCP, partition 192. A closed record lasts 350 + 300 ms |
|---|---|
| 956 | Both FINs are accepted. The record is in `LAST_ACK` |
| 1,011 | The owner has exited. Card 2 takes over, restarts the timer, and copies the record to card 4 |
| 1,206 to 1,290 | Card 4 is cut off |
| 1,212 | The expiry sweep of card 2 writes the record as exact, with an idle age of 202 ms |
| 1,296 | Card 4 applies that write, so its timer counts from 1,094 |
| 1,432 | The partition moves to card 4. The record has had no packet, so the move does not send it again |
| 1,689 | An RST with a stale number gets `accept/established`. The record would have expired at 1,661 on card 2, and does at 1,744 on card 4 |

The first guesses were wrong: the RST's number, `assume_lost_acks()` and the promotion play no part. After a FIN every RST passes, as in Linux. The checker expected `drop/unknown`, because it took the record for expired.

## Why the checker changed, and not the cards

Promise 2 says that a record expires late by the time that its copy spent in transit to its present owner. That was 84 ms here, and the RST came 28 ms late.
The checker did not observe this time. It estimated it as the time for which the partition had an unsettled assignment, plus the durations of re-sent packets. The sweep's write belongs to neither.

| Option | Why not |
|---|---|
| The replica keeps its own, older timer | It cannot tell a delayed write from a packet that the owner applied without one, so a record could expire early |
| A move sends every record again | It copies each partition twice, only to delete some idle records sooner |
| The checker allows for every cut and pause | It would excuse records whose writes were not delayed |
| **The checker measures the transit** | Chosen |

`TransitMonitor` notes, for each stream item with the flow's id, the first attempt to send it and its receiver's acknowledgement. It reads no idle age, so a card that computes one wrongly is not excused.
The checker allows the longest sum along one chain of items that ends at an owner, plus 2 ms for each item, by which an age is rounded down.

| Case | Earlier allowance | Now |
|---|---|---|
| A backfill, merge or move | The whole time until the log shows the partition as settled, including commits to the store and waits for a card that is down | The transit of this entry |
| A re-sent packet | Its whole duration; after a timeout, until a later packet is decided | The transit of its write, if it made one |
| A write of the sweep | None | Its transit, if its receiver became the owner |

The first form of the monitor was too strict, as seed 640082075 showed. A merged entry waited for 410 ms in the stream to a paused card, whose link was full, and was in no attempt to send. Its next hop was also acknowledged before it.
An item that follows a failed attempt now counts from that attempt, and a chain is ordered by its start times.

A review found that second form too lenient in three ways. With these corrections, both seeds above and 8,000 others in four modes pass.

| Excess | Now |
|---|---|
| After a failed message, only a stream message ended the blocked period, however much later | Any sent message ends it |
| An entry got blocked time from before it was enqueued | If a repeated message has grown, its new items and all later ones count from the last attempt without them |
| Overlapping transits of a chain counted twice | The overlap counts once |

An entry behind a fence or a full message is in no attempt, so it can still get time from before it was enqueued. The exact time would need a hook in the card's write path.

The other bound is unchanged: the timer of the present owner runs at least from the end of the last handoff.

`moved_record_expires_late_by_the_transit_of_its_idle_age` has this schedule. It failed in the earlier checker, and also asserts that the record is gone 20 ms after the transit time.
`move_prolongs_a_record_only_by_its_transit_to_the_new_owner` shows what the checker still rejects. The seed passes with the same cards and the new checker.
