# A long polling gap timed out control packets

Open. It is fixed except for the case under "What remains".

**Found by** independent tests of [rule 18](../resends/resent-packet-changes-its-result.md), which caused it.

**Symptoms.** Another client opens 10,000 connections/s, so the owners' logs reach back 2 s. An embedded client submits FINs.

| Case | `timeout` | Cause | Fix |
|---|---|---|---|
| It first polls 4 s later, and a service card is killed meanwhile | 114 to 336 of 1,000 | It sends on its old ring and then re-sends. The owner needed a log back to the submission | A re-sent request carries the time of its first attempt, and the search ends there |
| The same, but it has polled once | 306 to 348 | The verdicts were in its input, but it applied the repair first, which discarded them | A client handles a cycle's data messages before its control messages |
| It was idle for 11 s and polls every 1.5 s, without any fault | Over 2,100 of 4,000 | The first attempts were late, and had no effect. The second gap moved them to a standalone card, marked as re-sent | The embedded card marks only those that may have had an effect |

None of the three has a `timeout` now.

**Tests.** `packet_first_sent_after_a_polling_gap_survives_its_owners_crash` and `_survives_its_interface_card`, `unread_verdict_precedes_a_repair_after_a_polling_gap`,
`rejected_packet_is_not_marked_as_resent_after_a_second_polling_gap`.

**Cost.** 2 bytes for each client batch, and for each request of a batch that has a re-sent one. The wire protocol changes.

**What remains.** A packet that was sent before the gap, and whose request or verdict a failure has lost, gets `timeout` if the log no longer reaches back to that attempt:
`packet_that_reached_no_card_survives_a_long_polling_gap` is expected to fail. No fix exists in bounded memory. Neither the client nor the owner can tell that run from one in which the packet acted and its result was discarded, and a gap can outlast any log.

**Attempt.** In that test the result is not discarded by the log, but by a move: a backfill carries only the results of the last `max_hold_ms`, and the gap is 1.5 times that. With `copy_all_results` of [`known_issue_attempts.patch`](../../experiments/known_issue_attempts.patch),
a backfill carries every result that its sender has. The FIN then gets `established`, and 2,000 seeds pass. `packet_whose_result_is_gone_times_out_without_an_effect` gets the correct verdict in place of its `timeout`.
It was not kept, because it ends the test and not the issue. A card with over 8,700 writes a second retains twice `max_hold_ms`, so the limit would only rise from 1 to 2 s. By calculation, every repair would copy twice as many results for that.
