# Planned moves slowed a repair

**Found by** the [ninth audit](../../decisions/audit.md#the-declared-loss): a repair at peak load took over 9.8 s, and a second crash lost 114 partitions.

**Reproduction.** Three hosts in network namespaces had two service cards each, and 600,000 connections. `tc tbf` capped what each host sends,
and one card was killed. Each figure is one run on a busy machine, until `status` showed no degraded partition.

| Link, packets/s | Other moves | Before, s | After, s |
|---|---|---|---|
| 40 Mbit/s, 100,000 | None | 4.4 | 4.1 |
| 12 Mbit/s, 20,000 | None | 14.0 | 12.0 |
| The same | Three cards were added 1.5 s earlier | 16.1 | 14.5 |
| The same | The card restarts and is refilled, as in the audit | 18.2 | 13.4 |

**Cause.** Most of the duration is the link: a repair gets only the bandwidth that packets leave, and 200,000 records are about 11 MB.
The rest was competition. The controller refilled the restarted card during the repair, over the same links, and `CopySender` served requests in arrival order. The second row
shows that runs vary by 2 s, so only the last row's gain exceeds the noise. The audit's run has no trace that could confirm either cause.

**Fix.** The controller adds no step of a move while a partition is degraded. `CopySender` puts merges and repairs before planned backfills.
A repair can wait for a card that never returns, or for memory that only a move releases. So moves resume when the number of degraded partitions has not changed for 2 s.

**Tests.** `planned_moves_wait_for_a_repair_until_it_stalls` and `owner_sends_a_repair_before_an_earlier_planned_backfill`.

**Cost.** Additions, drains and refills last longer by the duration of a repair. A repair on a saturated link is still slow, and a second crash during it still loses connections.
