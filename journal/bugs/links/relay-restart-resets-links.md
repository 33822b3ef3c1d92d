# A planned restart of a relay applied packets twice

**Found by** two independent tests, of the clients and of recorded histories.

**Symptom.** `restart --rolling` on hosts with relays gave 168 to 240 wrong verdicts in six restarts, with no fault and no stall.
Right packets got `drop invalid`, and an unsolicited segment got `accept established`.

**Cause.** `RelayedStream` only detected a loss. `RelayedEndpoint::update_routes` therefore reset every link whose relay changed, at
the relay's exit and again at its return. After a reset the router sends all unanswered packets again, including those that the
owner has applied. One rolling restart of a host with three cards reset 12 links of each card of the other host.

**Fix.** Only a node ends a link. The sender keeps each message until the peer has read it, and the receiver takes messages only at
its next offset. A gap causes one retransmission request, and the sender goes back to the acknowledged offset, within its window.
When a relay exits, returns, reports a loss or is replaced by another, the nodes probe their links, so both ends see a gap within a
round trip. `relay_resynchronizations` counts that. The probe timer of 200 ms finds any other loss. This also covers a relay's
crash, pause and overflow.

**Rejected.** Draining a relay before its exit needs every node of every host to leave it, including embedded clients that do not
poll. It would still reset links when a relay crashes or is wrongly taken for paused. Retransmitting at once, without a probe, would
send a whole window to each paused peer at each change.

**Tests.** `restarts_at_random_times_lose_no_message_and_reset_no_link`,
`takeover_from_an_exited_relay_waits_for_no_timer_of_the_nodes` and `test_rolling_restart_resets_no_link_through_a_relay` fail without
the fix. `delivers_once_and_in_order_despite_loss_reordering_and_a_closed_output` tests the stream alone. The tests that expected a
reset after a relay's failure now require every message and no reset.

**Cost.** This undoes step 3 of [the path between hosts](../../decisions/host-path.md#recommended-design-sharded-relays), but keeps the short
headers. A message is copied into the retransmission buffer in place of a scratch buffer, and again if that buffer is compacted. The
buffer holds up to 512 KiB of messages per link, in up to twice that memory. The effect on the peak rate was not measured. The wire
protocol has one more envelope type.

**A second cause.** One of six runs with this fix had a suspicion, on an overloaded machine. Reading then showed a real delay. A node
avoids a relay for 100 ms after its peers last reported it as failed. If the host's other relay stopped in that time, as in a
rolling restart, both were excluded and the node used the preferred one, even if that was the stopped one. It now falls back to the
latest report. `relay_that_has_just_returned_takes_over_at_once` measured 54 ms before. Whether that caused the suspicion is unknown.
