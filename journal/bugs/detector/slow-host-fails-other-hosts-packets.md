# A slow card or host stays, and saved packets fail

Open. Some of its cases are fixed.

**Found by** the audits on real hosts, and the simulator on new seeds. The first and third rows are fixed; the other tests are expected to fail.

| Trigger | Result in the simulator | Cause | Test |
|---|---|---|---|
| A host is capped 0.5 s after another card's failover | It stays for 4.5 s, until that card returns | `displaces_card` ignores a backlog that began within a second of the other failover, for as long as it lasts | `earlier_failover_does_not_block_that_of_a_capped_host` |
| Two cards fall to a tenth of their speed together | One stays, and 63,000 saved packets fail in 3 s | At most one part is out for slowness | `two_slow_cards_fail_no_saved_packet` |
| A host is capped 0.3 s after an overload | It goes after 780 ms, and packets wait over 1 s | `is_rest_overloaded` remembers the overload for a second | `host_that_is_capped_just_after_an_overload_loses_its_load` |
| Another host stalls for 200 ms as the capped host's lease ends | Up to 2,000 saved packets fail | The detection, the lease, the stall and the backlog add up to more than `max_hold_ms` | `stalls_during_the_failover_of_a_capped_host_fail_no_saved_packet` |

**A failed attempt** at the first row: any backlog that began after the other failover may displace it, once that failover is a second old. The capped host then went after 510 ms with no failed packet, and every existing scenario passed. But a failover itself gives the successors such a backlog. A successor that also stalls then replaced the really capped host, which came back: there were six suspicions in place of three in 3 of 6 seeds, against none before, and 9,028 packets failed in another schedule. It was reverted (`experiments/earlier_displacement.patch`).

**Fix of the first row.** A backlog that begins within that second displaces the earlier part if its card decides under a quarter of a healthy rate, both overall and in the last 50 ms. The capped host decides 6 to 12%, a successor that stalls 43 to 69%. Without that condition, or with only the overall rate, the stalling successor again replaced the capped host; `stalls_of_a_successor_do_not_bring_a_capped_host_back` checks that.

**Cost.** A host that keeps over a quarter of its rate still waits for the earlier part's return.

**Fix of the third row.** In an overload that has gathered at one host, the other cards still have short backlogs. So the overload has ended once no card outside the slow part has had any for six times `slow_delay_ms`. The capped host goes within 500 ms in 10 of 10 seeds. It was not repeated on real hosts.

**The second row stays open by design.** Failing over both cards would break the promise that at most one slow part is out, which keeps an overload from cascading. Two slow cards are two failures. An attempt without that rule still failed over only one card within 3 s, and 64,651 saved packets failed.

That was because the second card holds the only complete copy of the partitions that the two shared. Without that guard too, both went, and 3 to 52 packets failed in place of 66,000 to 70,000, in three seeds.
It was not kept: packets still fail, and those partitions then have no complete copy on any unsuspected card.
