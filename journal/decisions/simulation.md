# The deterministic simulator

## Problem

The protocol had been checked only as a model of one partition, and the service card had never run. The promises concern what a client sees, so the check has to read the clients' history. That history has concurrent packets on one key, duplicates, timeouts and real idle timers.

## Design

| Question | Options | Choice |
|---|---|---|
| Oracle | One packet per key at a time with one expected verdict; or a linearizability search | The search. Most rules guard races between two interface cards on one key, which the first option cannot produce. It applies packets only when a result requires it, with at most three pending per client and key |
| A timed-out packet | May act at any later time; or for a fixed time | Neither. One timed-out delete would excuse every later loss, yet an unacknowledged write can wait in a retired copy for any time. It may act until a packet sent three `max_hold` later is decided outside a handoff |
| Idle timers | Ignore expiry; or bound it | Each candidate order carries a lower bound on the last activity. Expiry may never be early, and may be late only after a repair or transfer |
| Scripted schedules | Provoke the real controller; or commit entries directly | Commit directly, through the controller's `EntryBuilder`, while the controller is paused. It then resumes and must converge. Random runs inject wrong suspicions in the same way |

Seeds 1 to 100,000 pass at commit 2c1a873. A seed costs 22 ms of CPU for about 400 packets, measured on a machine shared with other work.

## Bugs found

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | An idle card did not delete expired records. The sweep requested a lease, slept 100 ms, found it expired and skipped the partition | 31 of the first 128 seeds | A blocked step ignores the rate limit |
| 2 | That fix let steps run up rate debt while a replica was silent, which stopped the sweep for 5 s | 1 of 40,000 | The debt is at most one step |
| 3 | A fragment whose record had expired was dropped as unknown, but the record stayed. A repair restarted its timer, and the next fragment got its verdict | 30 of 4,000 | That verdict deletes the record and waits for the replica |
| 4 | A snapshot could skip both the creation and the retirement of a card's copy. The card never answered the merge request, and the partition never recovered | Reading, while tracing stuck recoveries | The card creates the retired copy empty |
| 5 | A re-sent packet was `refused` for a full table, although another packet had seen the record of its first attempt | 1 of 12,000 | It gets `timeout` |
| 6 | Removing a suspected card bypassed the minimum counts, and removed the last interface card | Up to 25 of 1,181 | Only a dead card is exempt |
| 7 | A cut between two cards was not repaired while all but two cards were draining | 1 of 1,181 | Draining cards count as remaining |
| 8 | A link reset between service cards lost writes, and the next acknowledgement covered them: a connection was accepted with one copy. A lost lease request blocked the pair for good | Reading; then 23 of 444 seeds failed once resets were a fault | Streams keep items until they are acknowledged and carry byte offsets. Lease requests have ids |
| 9 | Idle timers restarted on applying a repair, but the old owner accepts packets for one more lease, so a record could expire that much early | Reading, then a scenario. 50,000 seeds had missed it | They restart again when the wait ends |
| 10 | That fix also restarted the timers of a third card that got the partition by transfer during its own wait, so a planned move lost the idle ages | 1 of 100,000 | They restart only in the term of a repair |

One suspected bug is none. An owner without a replica answers without a lease, even after the log has retired it. But every later copy is newer than all other retired copies, so no successor becomes complete without that owner's copy, which it gives out only after it has applied its retirement.

## Where the simulator was wrong

- **The oracle excused too much.** It let the last reachable card answer any packet without effect, as the protocol's text allows. That card accepted a SYN-ACK and forgot it, and the traffic generator found the resulting wrong verdicts on a real cluster after 50,000 seeds had passed. Now only a change after the handshake may go unrecorded.
- **The faults were too dense and the traffic too write-heavy.** Removing the wait of rule 3 failed 0 of 3,000 seeds, and removing the lease only 7: an isolated owner blocks on its first write and gives no more answers. A profile with a read-only client and back-to-back failovers raised these to 20 of 1,305 and 20 of 332.
- **Two checks were stricter than the promises.** Later fragments may be decided in any order. The planner's tolerance is 5.5 partitions, which exceeds 15% only below 37 partitions per card; real clusters have at least 65.
- **The balance check could run during a rebalance.** In seed 2813 at d09be7c, the last cut caused a suspicion 19 ms after it had ended, just after the run's wait for balance. The check ran 23 ms after that card's rejoin. It now waits for the controller to report balance again, and keeps its bound. Likewise, an append with an unknown outcome could take effect after that wait, and start a failover during the 50 ms check of the copies. Recovery is now awaited only once such appends have ended.
- **The simulated operator broke its own premises.** It restarted one of three cards during a "single" fault, and did not remove by force a card whose join was committed after its crash.

## Mutations

Each run stops at about 20 failed seeds or after 2,000.

| Removed | Failed seeds | Failed scenarios |
|---|---|---|
| Lease expiry | 20 of 332 | 4 |
| Wait of rule 3 | 20 of 1,305 | 5 |
| Output commit | 24 of 34 | 11 |
| Tombstones on an incomplete copy | 0 of 2,000 (1 of 3,000 with the earlier profiles) | 4 |
| Tombstone of a re-sent miss | 0 of 2,000 | 1 |
| Term check of writes | 20 of 963 | 3 |
| Term check of requests | 0 of 2,000 | 1 |
| Writes of the previous term during a transfer | 9 of 2,000 | 1 |
| Only a complete owner decides a miss | 23 of 76 | 7 |
| Only a complete owner backfills | 25 of 78 | 2 |
| Every entry is dirty after a repair | 7 of 2,000 | 2 |
| Late merge data is discarded | 8 of 2,000 | 2 |
| Idle timers restart | 21 of 478 | 1 |
| A report names its copy | 20 of 1,385 | 1 |
| A report names its transfer | 0 of 2,000 | 1 |
| A loss waits for the retired holders | 0 of 2,000 | 1 |

Random seeds missed five of the sixteen at this count, so a bug of that depth that has no scenario could also be missed.

## Three failures of seeds 1 to 100,000 at 2a43fa6

Later changes had moved the schedules. Each failure is now a scenario, which fails when its fix is removed.

| Seeds | Cause | Fix | Scenario |
|---|---|---|---|
| 64351 | A controller with an empty store started a second history with two new cards | [store-loss.md](store-loss.md) | `new_cards_start_no_second_history_on_an_empty_store` |
| 42180, 97045 | Both interface cards restarted within a millisecond. No card was left to tell the clients, which waited one suspicion timeout for each: 56 to 57 ms | The second restart is refused. The exemption from the minimum count was meant for a sole interface card | `two_interface_cards_do_not_restart_together` |

The symptom of the last two, a late packet that the client had re-sent, pointed at the client's failover. That worked as designed. Probing all sessions at once would have hidden the delay, and left a planned operation that stops every interface card.

## A scenario that passed without its fix

Removing each new fix in turn left one scenario passing, and its trace showed bug 11. An owner created a record, its replica failed before saving it, and no card was left for another. The interface card re-sent the SYN, which found the record and was **accepted with one copy**. The check for two copies exempts the last reachable card, so no seed could fail. That card now refuses an `accept/new` from a dirty record. The flag is cleared lazily, so it also refuses a saved connection that has had only one packet. Refusing all unreplied connections would be exact, but would stop every one-way UDP flow. A merged record gets the flag too, because its source may never have had it acknowledged.

## A removed card joined again

Seed 59915 at 443de7a never converged. A card was admitted, suspected and removed before its first snapshot reached it. It still asked to join, and was admitted again as the same incarnation. It then applied messages that it had held, from streams that its peers had since started again, and one peer reported it overdue for good. Controllers now remember the members of the last 16,384 entries, and tell such a card to exit. A controller that restarts from a later snapshot does not know them.

## Two failures of seeds 1 to 100,000 at 2484228

| Seed | Cause | Fix |
|---|---|---|
| 26670 | A packet overtook an earlier one of its ingress. A link without a reading of the service card's clock sends batches that are certain to be rejected. The first rejection suspended the link only through its packets, and those had been cancelled, so the next batch had a valid deadline | The first reading suspends the link |
| 19126 | New cards had just been limited to fetching their snapshot from the leader. The leader died after admitting three, which could not vote without the log, so none was elected | Any controller that knows no leader offers the log |

[planned-stops.md](planned-stops.md) has the death of the last reachable card, which this entry had left unfixed.

## Seed 67769

A restart was prepared for a card that had just died. Its new incarnation joined before the command ended, and the command
reported success for the dead one. The caller then stopped an undrained card, and a second fault left one card of three, which
refused a connection. The command now follows the card id, and fails if that card is active again.

## A balance check that can fail

The check allowed six extra partitions, and most seeds have 16 or fewer in all. A tolerance of two failed 12 of 298 seeds, such
as with 37 partitions for a share of 32: arcs of whole partitions are coarse there. It now allows what the planner
requires of itself, 27.5% and at most 5.5 partitions, and it also has a lower bound. The planner's search missed its own limit in 2 of
200,000 runs, with 7 for a share of 5.3 and 9 for 6.7, and the check first got a minimum of three partitions to fit them. The cause
was the planner's: it draws six moves per step in a small ring, and weighs held load and movement too. It now ends by moving single
partitions until the owned load is within the tolerance, and the check uses that tolerance unchanged, down to 1.65 partitions.
In 120,000 random steps on rings of 16 and 32 partitions, the search alone missed it once, and now never.

## Found with the workload of wrong RSTs

Each occurred once in 100,000 seeds, and none has to do with RSTs.

| Symptom | Cause | Fix |
|---|---|---|
| A packet was decided after a later one of its ingress | The owner redirected it after holding it for `max_hold_ms`, and the interface card, whose clock was slower, sent it again | The owner answers `timeout` |
| A client waited for a removed interface card for good | While it had no usable card, it took that card's older view for a new cluster | An older view counts only if it lists no known card |
| A timeout under single faults | The workload removed one of three cards during its restart, while another had crashed | The workload: that is two failures |

## Seeds 200,001 to 400,000

| Seed | Cause | Fix |
|---|---|---|
| 228945 | The store was rolled back, and the controller and all service cards crashed before a large set was written again. No card could join, as documented. But only the controller's log said why, and only the same policy could be loaded: another waited for a sweep by dead owners | `status` reports `policy_sets_lost`. A partition whose holders are all dead counts as swept. The simulated operator loads the policy again when told to, which fails the run unless the store was rolled back |
| 266845 at 37b13df | A nearly empty table refused a fragment. The first guess, a capacity near 0, was the opposite of the cause: one card owned all partitions while most of 30 were dead but listed, so a sixteenth of its share exceeded its whole room | The share, and so the quota, is bounded by the card's record limit |
| 335744; 310298 with `--embedded` | A right RST closed nothing after a merge, although no number had advanced since the handshake. A retired owner with an unacknowledged exact age cleared both marks | It keeps saved numbers, unless a write that saved some in that partition is unacknowledged too. That remainder errs towards keeping a connection |

At 02b890c, seeds 400,001 to 480,000 pass, and 300,001 to 320,000 with `--embedded`.

All 66 mutations were run at b7d8d5b. Scenarios detected 62 and seeds three more. `resent_packet_in_repair` passed all scenarios and 3,000 seeds, and now has a scenario, as have two new mutations for seed 335744.

## Repeated suspicions starved other moves

On 64 hosts, `card add` had not returned after 90 s ([scale-out.md](scale-out.md)). `RepeatedSuspicionTest` suspects two of eight cards alternately, faster than either refills. After 50 suspicions, an added card owned 84 partitions of its 114, a draining card still held 104 copies, and no command had returned. Each change below includes those above it.

| Cause | Change | Finishes |
|---|---|---|
| Moves start in partition order, so each rejoin took the pacing limits for the same low partitions. Commands waited until nothing moved | Moves that follow from new tokens or members start first, and a command waits only for those | An addition |
| The other cards stayed at their gain limits, with partitions that they could not return | For those moves, the limits grow by what the rejoined cards lack | A lower weight |
| A draining card's substitute copies kept their target, so they did not count as such moves | They count | A removal |
| A card that was suspected once competed with the two | A card suspected twice in one rebalance comes last | An addition of a card that is suspected itself |

Each now takes 5 to 7 suspicions. The run on 64 hosts was not repeated. A controller that starts during a rebalance knows no earlier suspicion, and gives all open moves the first rank once.
