# A cut between two hosts took both copies of some partitions

**Found by** an independent test of the core on nine hosts with four service cards each.

**How it showed.** In 2 of 52 cuts, one entry suspected a card on each side, and the two shared partitions. Their saved packets timed out until the route returned. With two hosts of two service cards and light traffic, about every second cut left one card on each side, and all packets timed out.

**Cause.** `select_link_suspects` covered the failed links greedily, without regard to the assignments. Both cards kept reporting their other peers, so neither rejoined.

**Fix.** Of a link's two ends, one that holds a last complete copy stays. Otherwise one goes without whose host two service cards, an interface card and a copy of every partition remain, and then one whose host has already lost cards to a cut, so a cut takes cards from one side only. A card whose links to several hosts have failed goes as before.

The first version checked only for the two service cards. An independent test showed that it could then keep the side that the only interface card could not reach, or start on a host that had both copies of some partitions.

Two further causes showed in the same tests:

- A card that is suspected for its links is heard, so it counted as a wrong suspicion. The back-off then delayed the next link of the same cut, and saved packets timed out in 6 of 26 cuts under light traffic. The controller now remembers a cut's two hosts for twenty times `rejoin_delay_ms`, and further links between them have no back-off.
- If a card of the serving side stalled during the cut, it kept reporting the other side and never rejoined, or both ends of each link held last copies. Reports across a known cut no longer keep the serving side's card out, and after `heartbeat_timeout_ms` the side decides between two such ends.

**Cost.** A cut can take more cards than the smallest cover has. If both ends of a link hold last copies, which takes a second fault, the partitions of the one that goes wait for the end of the cut.

**Later cases.** A [stall](stall-during-a-cut-switches-sides.md) could still switch the sides. A [crash](crash-during-a-cut.md), and a [cut from the only interface card](cut-from-the-only-interface-host.md), are open.

**Tests.** `cut_between_two_hosts_suspects_no_last_copy`, `cut_under_light_traffic_fails_no_saved_packet`, `pause_during_a_cut_causes_no_lasting_outage` and `LinkCoverTest`.

**Without the fixes.** Each part was undone alone.

| Part | Tests that fail |
|---|---|
| The side that the cluster needs | `cut_leaves_the_host_of_the_only_interface_card`, `cut_leaves_the_host_that_has_both_copies_of_a_partition` |
| No back-off across a known cut | `cut_under_light_traffic_fails_no_saved_packet`, `pause_during_a_cut_causes_no_lasting_outage` |
| A card of the serving side rejoins | `pause_during_a_cut_causes_no_lasting_outage`, `two_pauses_during_a_cut_cause_no_lasting_outage` |
| The side decides between two last copies | None of those. `one_of_two_holders_of_last_copies_goes_only_if_their_cut_lasts` was added, and fails |
