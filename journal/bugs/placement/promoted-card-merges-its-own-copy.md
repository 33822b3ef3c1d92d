# The loss of one domain during a move timed out a re-sent RST

`simulator --domains --seed 103001802` failed on 0620d2c9 with a timeout under a single fault.

## Cause

Partition 14 is (1; 4, 2) when the domain of cards 1 and 4 crashes. The two failovers are separate entries. The first keeps the other crashed card as the owner, retires
the complete copy of card 2, and [gives card 2 an empty replica](repair-retires-the-only-surviving-copy.md). The second makes that replica an incomplete owner, which
merges the card's own retired copy. A merge brings no results (rule 18), so a re-sent RST gets `timeout`. Directed scenarios show the same if the old owner fails over first, and after the transfer has finished.

## Options

| Option | Result |
|---|---|
| Keep the third copy live beside the survivor | The two can differ in unacknowledged writes of the failed owner, and nothing reconciles two complete copies |
| Let a card's own retired copy bring its results | Right only while the new copy has had no write, which is [the kind of special case](../resends/resent-packets-fail-three-seeds.md) that gave wrong verdicts. Packets would still time out during the merge |
| Rank the copies by their separation inside `repair` | The log stores steps, and each reader computes the survivor. An existing log would replay to other assignments. A surviving owner would not be covered either |
| A step that names the survivor | Chosen |

`promote(B)` is a repair in which the copy of B survives. The controller uses it if a complete third copy is farther from the failed card than the usual survivor: in another domain, or on another host
while the survivor shares the failed card's. The second failover then finds a complete owner, and at most replaces its replica. This replaces the rule that gave that card the empty replica, which also ignored hosts within one domain.

The step can retire an owner that is healthy and not suspected. That is as safe as a wrong suspicion, because rule 3 waits for the lease that was granted before the entry, whatever is renewed later.

## Cost

If only one card fails, the partitions that have three complete copies with two on its host or in its domain get another owner than before. Their packets can wait for one lease, and their records count as promoted (rule 9).
A move is in that state only between `mark_complete` and `remove_replica`. The packet and write paths are unchanged.

## Tests

The three `DomainRepairTest.resent_reset_keeps_its_verdict_*` scenarios got `timeout` before the change, and the seed passes after it. `promoted_card_awaits_the_lease_of_an_owner_that_has_not_failed` fails under the mutation `rule_3_wait`.
