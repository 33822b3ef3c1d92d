# A cut between two hosts took both copies of some partitions

**Found by** an independent test of the core on nine hosts with four service cards each.

**How it showed.** In 2 of 52 cuts, one entry suspected a card on each side, and the two shared partitions. Their saved packets timed out until the route returned. With two hosts of two service cards and light traffic, about every second cut left one card on each side, and all packets timed out.

**Cause.** `select_link_suspects` covered the failed links greedily, without regard to the assignments. Both cards kept reporting their other peers, so neither rejoined.

**Fix.** Of a link's two ends, one that holds a last complete copy stays. Otherwise one goes without whose host two service cards remain, and then one whose host has already lost cards to a cut, so a cut takes cards from one side only. A card whose links to several hosts have failed goes as before.

**Cost.** A cut can take more cards than the smallest cover has. If both ends of a link hold last copies, neither goes until a repair has ended.

**Tests.** `cut_between_two_hosts_suspects_no_last_copy` and `LinkCoverTest`.
