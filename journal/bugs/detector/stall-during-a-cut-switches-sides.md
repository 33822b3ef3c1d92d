# A stall during a cut left partitions unavailable until the cut ended

**Found by** independent tests of cuts between two hosts, in 1 of 12 cuts with 0 + 3 + 3 service cards.

**How it showed.** The controller had begun to fail over one side, and a card of the other side stalled. The sides switched, and partitions whose records were on the first serving side stayed unavailable. In the simulation, a pause of 0.8 to 2 s within 50 ms of the first suspicion did that in 12 of 90 cuts under light traffic, and most then failed every packet.

**Causes and fixes.** All are in `select_link_suspects`.

| Cause | Fix |
|---|---|
| The serving cards also reported the stalled one. With overdue links to two hosts, each counted as faulty itself | An unconfirmed link to a card that answers probes late is no evidence against its reporter |
| A card of the other side rejoined with a last copy, so its peers went instead. With two service hosts, nothing can then copy their records across the cut | Without a third service host, the only side that has all live copies of some partition stays |
| The only interface card went for its link to a card with a last copy, and stayed out while the cut lasted | That card stays if the cluster can do without the other host. Its peer goes once it has been copied |

With the first fix alone, 2 of 220 simulated cuts still failed. With all, none of 310 did.

**Cost.** With two service hosts, a card of the other side goes even if it has a last copy. Its partitions then wait for a merge.

**Tests.** `pause_during_the_failover_of_a_cut_causes_no_lasting_outage`, and one case of `LinkCoverTest` for each row.
