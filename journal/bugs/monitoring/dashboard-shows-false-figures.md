# The dashboard and `status` showed false figures

**Found by** using the dashboard in Chromium, with 4 + 2 cards under traffic and faults.

| Fault | Shown | Cause | Fix |
|---|---|---|---|
| Two service cards pause | A plain, lower connection count; "one copy" in the ring | Only `status` had `uncounted_partition_count`, and the ring had no worse state | The tile says "≥" and "incomplete", the ring has "unreachable", and the metrics have `flowring_uncounted_partitions` |
| The same, after 2 s | Both interface cards are slow | A card reports itself if packets wait for most reachable service cards, or in its clients. Both hold when the packets wait for silent cards | While records have no answering owner, no card that answers is called slow |
| An interface card is killed at 200,000 packets/s | 124,000, then 186,000 | The sum omitted a card that was dead or new in the second sample | A sum needs a rate from each incarnation that served in either sample. Otherwise there is a gap |
| `down` and `up` after a loss | Critical, with "0 lost" | Events outlast a start | The count is at most the total since the start. That is exact, since every loss of this start is newer than the others |
| One of four cards is drained | Its room counts in the table's use | | Drained cards are omitted |

For the second row, the interface card could instead omit suspected cards from its report. That would leave the wait in the clients, and cards whose failover is withheld, and it would change what the failure detector decides. So the status alone was changed. A card can still be called slow for up to a second after the silent cards return.

Also fixed: the list of problems was 122 px high, a refresh cleared the selection in problems, addresses and events, and the error banner scrolled away.

A rebalance's event says whether it shifts load. The log alone does not show that, so the entry's annotation does (`event_names_the_reason_for_a_rebalance`).

**Not fixed.** Events do not keep a flood's addresses: they are derived from the log, to which a flood adds nothing. A flood can be reported as `overload` before it fills the quota.

**Tests.** `test_dashboard_figures.py`.
