# A leader whose outbound traffic is cut suspected two healthy cards

Not fixed. `simulator --domains --seed 103000479` on 1c1bd114 fails with a needless timeout under a single fault.

The only controller and service card 1 are on host1. From 975 ms, host1's outbound traffic is cut from the four other hosts, with starts up to 13 ms
apart, for 58 to 92 ms. Card 1 reports card 4 (host4) and then card 2 (host2) as overdue. Neither answers the leader's probe, and they are
suspected at 1,007 and 1,042 ms. Partition 65 was (4; 2), so it gets an incomplete owner, which merges two retired copies. A re-sent RST then
gets `timeout`, as rule 18 requires of an owner with a gap in its results. No verdict was wrong up to that point.

The defect is the two suspicions: the leader should have found that its own host was cut off. Why it did not is not analysed.
