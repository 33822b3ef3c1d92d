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

**Seen once more, and not reproduced.** In 1 of 12 real cuts with 0 + 3 + 3 service cards, a card of the serving side missed a probe 56 ms after the first suspicion. The sides switched, and that card stayed out with last copies while the cut lasted. 270 simulated cuts with pauses at various times all recovered, so no test shows it.

**Open, without a test.** An independent test found two older cases in which about half of the saved packets fail while a cut lasts. Both need all interface cards to be on one host. An embedded client across the cut reaches neither them nor that host's service cards. And if the leader's host is across the cut, missing heartbeats take the interface cards' side. No fix was tried.

**Tests.** `cut_between_two_hosts_suspects_no_last_copy`, `cut_under_light_traffic_fails_no_saved_packet`, `pause_during_a_cut_causes_no_lasting_outage` and `LinkCoverTest`.
