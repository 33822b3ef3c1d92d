# A planned move applied packets twice

**Found by** independent tests of the data path and of the clients.

**Symptom.** During `card drain`, `card add` or `card resume`, with no fault, right packets got `drop invalid` and open
connections closed. It took an interface card that stalled for less than the suspicion timeout, or an embedded client
between two polls.

**Cause.** Log entries travel on the control channel, and overtake the replies on the data channel. The router re-sent a
partition's packets as soon as it read the `remove_replica` of the old owner, whose replies were already in its queue.

**Fix.** Only a repair makes `reassign_partition` re-send. The wait for an old owner without a copy needs another end,
because no repair names that card: `abandon_former_holders` re-sends once the log says that it is suspected, dead or
removed. That check, and the release of a former member's link, run after the input of the duty cycle, so the last
replies of a removed card count even if they follow its removal in that input, or were held for a snapshot.

**Tests.** `removing_the_old_owners_copy_sends_nothing_again` and `finished_move_awaits_the_replies_of_the_old_owner`
failed before. The first replaces `removing_the_awaited_replica_ends_the_wait`, which asserted the bug. So did a scenario, which is now
`rule_13_suspicion_of_the_old_owner_ends_the_wait_for_its_replies`.
`failure_of_an_old_owner_without_a_copy_ends_the_wait` covers the new end of the wait.

**Cost.** If the old owner fails in that interval, the partition's packets wait for its suspicion, like those of its
other partitions.

## The other places that send a packet again

| Place | Trigger | Planned? |
|---|---|---|
| `reassign_partition`, `kRedirectAppliedReply` | A repair | No |
| `PacketRouter::reset_link` | The transport lost messages; 256 MiB of held messages; an embedded card lost its membership | A relay's restart was, which is a bug of its own |
| `kRedirectReply`, `kLateReply`, a rejected batch | The attempt certainly had no effect | Harmless |
| `CardDirectory::replace_view` | A card left the view | Yes: [local-card-join-resends-packets.md](local-card-join-resends-packets.md) |
| `CardDirectory::handle_peer_event`, `should_abandon` | An exit, a reset, silence or a suspicion | It was: [sole-interface-card-restart-resends.md](sole-interface-card-restart-resends.md) |
| `abandon_embedded_card` | A suspicion, or two gaps of half of `max_hold_ms` between polls | No |

A client that does not poll during the whole removal of a card can still send packets to it afterwards, or lose the
replies that did not fit in its link. For that client the exit is a failure, and it sends those packets again.
