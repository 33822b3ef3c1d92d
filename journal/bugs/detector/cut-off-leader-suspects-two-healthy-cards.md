# A leader whose outbound traffic is cut suspected two healthy cards

`simulator --domains --seed 103000479` on 1c1bd114 failed with a needless timeout under a single fault.

The only controller and service card 1 are on host1. From 975 ms, host1's outbound traffic is cut from the four other hosts, with starts up to 13 ms
apart, for 58 to 92 ms. Card 1 reports card 4 (host4) and then card 2 (host2) as overdue. Neither answers the leader's probe, and they are
suspected at 1,007 and 1,042 ms. Partition 65 was (4; 2), so it gets an incomplete owner, which merges two retired copies. A re-sent RST then
gets `timeout`, as rule 18 requires of an owner with a gap in its results. No verdict was wrong up to that point.

The defect is the two suspicions: the leader should have found that its own host was cut off.

**Cause.** All four other hosts were in one failure domain. Their silence therefore counted as the failure of one side, which a single fault explains. But that domain had both
copies of some partitions, and its cards were still heard, so they went one after another.

**Fix.** If no other host answers, and the cards that remain lack a complete copy of some partition, the leader's own host counts as cut off. The quorum already asks that of a single failure.

**Cost.** The real loss of such a domain, which is beyond the promises, is found only by its missing heartbeats.

**Test.** `leader_that_cannot_send_suspects_no_card_of_a_domain_with_both_copies` fails without the rule.
