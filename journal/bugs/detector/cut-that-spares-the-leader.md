# A cut that spares the leader can take a peer's card too

Open.

**Found by** `--domains` seed 403017812, in which the leader was a witness. The random cuts [now include it](../tools/twelve-seeds-fail-without-a-wrong-verdict.md).

**How it shows.** A host is cut from all others but the leader's, under light traffic. The first reports name one link, whose ends look alike, so the healthy end can go first and the cut host's card next.
Their common partitions then need a merge, after which a re-sent control packet can get `timeout`. [The merge passes through the leader](crash-during-a-cut.md), so it does not wait for the cut's end.

`--domains` seed 630261433 shows it on 28139230. The cut host's interface card was suspected first, then a healthy service card for its one overdue link, and 34 ms later the cut host's. Two re-sent datagrams timed out after the merge.

**Failed attempts,** on six hosts at 30 packets a second:

| Attempt | Result |
|---|---|
| A service card whose peer is silent also requests leases from four other hosts, so that the cut host shows several failed links | Another host's card still went in 4 of the first 7 seeds. The cut host's card need not be waiting for anything, and it rejoins whenever it has nothing to report |
| No interface card reports a backlog for a card that has been silent throughout, as for embedded cards | Healthy cards, which at that rate "decided 0%", no longer went as slow. But others went for their links in 4 of 16 seeds, and one packet failed |

A fix probably needs a rejoining card to prove that it reaches its peers, and the leader to have third hosts probe both ends of a single failed link, which delays each such failover.

**Tests.** `cut_that_spares_the_leader_suspects_no_service_card_of_another_host` is expected to fail. `cut_that_spares_the_leader_fails_no_saved_packet_of_other_hosts` passes, with data packets only.
