# A repair retired the only copy that survived the loss of a domain

Superseded by [The loss of one domain during a move timed out a re-sent RST](promoted-card-merges-its-own-copy.md): the third copy now survives the repair, which also fixes the last section.

`simulator --domains --seed 28` failed on c3218777 with a timeout under a single fault.

Partition 2 was (3; 5, 7) with an open transfer when the domain of cards 3, 5 and 6 crashed. Card 5 restarted first, so the first repair
was that of card 5 alone. It kept card 3 as the owner, retired the complete copy of card 7, and gave card 6 the new replica. Card 6 seemed
to be in another domain, because the restart of its host's controller had just reverted the host's label. Both holders were then down, so no
repair applied. The directed scenario shows that the partition also counts as lost once both are dead.

| Option | Result |
|---|---|
| Treat a label that changes during a failure as a second fault in the simulator | The product would still give up a holder that it knows to be complete and outside the failing domain |
| Always give the new replica to the card of a complete third copy | Each such repair can need a second copy to the ring's card, also where the survivor is not at risk |
| Do so only if the survivor shares the failed card's domain, and the third copy does not | Chosen. A second repair then promotes that card, which merges its own retired copy |

`only_complete_copy_outside_a_failing_domain_keeps_its_card_a_holder` failed before the change with a timeout and a loss. Seed 28 has had
another schedule since before the change, so it is no evidence for it. The packet and write paths are unchanged.

## Not fixed: the promoted card merges its own copy

`--domains --seed 103001802` fails on 1c1bd114, and with this change. Partition 14 is (1; 4, 2) with an open transfer when the domain of cards 1 and 4
crashes. Card 1 restarts first, so card 4 survives the first repair, and card 2's complete copy is retired. The second repair makes card 2 an incomplete
owner, which merges that copy. A merge brings no results (rule 18), so a re-sent RST gets `timeout` under a single fault. To avoid the merge, the first
repair would have to keep the third copy live, which changes the preconditions of `repair`.
