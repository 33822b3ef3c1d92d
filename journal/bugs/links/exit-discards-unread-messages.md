# A peer's exit discarded its unread messages

**Found by** an independent test of the clients.

**Symptom.** `card restart` of an interface card between two polls of a UDP client gave 500 wrong verdicts of 600. The card had
answered every packet, but the client sent them all again.

**Cause.** `UdpEndpoint` closed a link at the peer's exit frame, together with the messages that it had received and not yet
delivered. Links through relays had the same fault and a worse one: the exit frame goes directly, so it overtakes the messages that
are still in the relays. Shared memory links were right.

**Fix.** Every kind of link delivers all that it has received, in one cycle, before it reports the exit. The exit frame of a relayed
link carries the sum of its streams' offsets, and the link ends once it has received that much. If a relay has lost the rest, the link
ends after three ticks without an envelope.

A reset still discards unread messages. Their sender has abandoned them, and may have sent their packets elsewhere.

**Rejected.** Ending a link once the usual reads have drained it is simpler. But those reads take turns among the links, so another
card's list of cards could overtake the verdicts.

**Tests.** `unread_messages_precede_their_senders_exit` fails without the fix for UDP and for relays.
`exit_is_reported_although_a_relay_lost_the_last_message` covers the timeout.

**Cost.** If a process and its relay are stopped together, and messages are lost, its peers learn of the exit 100 to 150 ms later.

**Limit.** An interface card waits for acknowledgements before it exits, but [for at most 100 ms](../resends/sole-interface-card-restart-resends.md).
A verdict that it cannot deliver by then, because the client does not poll, is lost as in a failure.
