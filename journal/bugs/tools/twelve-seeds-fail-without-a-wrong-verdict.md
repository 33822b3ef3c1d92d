# Twelve of 300,000 simulator seeds fail, none with a wrong verdict

Five had two causes in the system. In the other seven, the simulator took for a single failure what was none. The seeds ran on 00c12bce: 170,000 plain from 401000000, 100,000 `--embedded` from 402000000, and 30,000 `--domains` from 403000000.
No embedded seed failed. Each replays only on that commit's code.

| Seeds | The checker's report |
|---|---|
| 401032234, 401036367, 401111995 | A client sent a packet again without a failure. Its verdict was right |
| 401097075, 401098194 | A re-sent TCP segment or RST timed out needlessly |
| `--domains` 403006116, 403013000, 403013225, 403015828, 403016724 | A packet timed out needlessly after 300 to 330 ms. A first guess: the allowances for stalls delay a domain's failover beyond `max_hold_ms` |
| `--domains` 403017534, 403017812 | A SYN and a deletion that their client re-sent timed out needlessly, after 42 and 57 ms |

That guess was wrong: the stall allowance was 0 in the traced runs.

## A client sent packets to a removed interface card

401032234, 401036367 and 401111995. One card was removed while it held a fragment request, so its session stayed, ranked like a draining card's. Then the last card began to drain.
The tie gave new packets to the removed card, and the client sent them again after a suspicion timeout. Such a session now ranks behind a listed card of the same status.
`removed_card_gets_no_new_packet_while_the_last_card_drains` fails without that.

## A new card got no snapshot

401097075 and 401098194. The leader sent a card's first snapshot only if the join was the last entry when it published. Here an injected entry followed the join before the store's reply.
The same happens without an injector if a leader dies between the commit and the publication. The card then waits 250 ms before it fetches the log. It answers probes meanwhile, becomes a replica, and grants no lease,
so the leader suspected its healthy owner for that link. The merge that followed left a gap in the result log.

A publication now also sends the snapshots of earlier joins, unless some leader is known to have published those. A takeover can so repeat the snapshots of one entry.
`new_leader_sends_the_snapshot_for_a_join_that_was_not_published` fails without that.

## Failures that were not single

| Seeds | What happened | Change of the simulator |
|---|---|---|
| 403006116, 403013000, 403015828, 403016724, 403017534 | A domain failed, and before its failover one of its hosts moved to another domain, by a command or by a restart. By the log, two domains had failed. The leader then rightly took itself for cut off, or promoted a copy in the other of the two | Timeouts are permitted from the entry that splits the failed members, if one of them is not yet suspected |
| 403013225 | Two drains gave a domain 60% of the weight. It failed while a partition still had a third copy outside, which the planned move removed 3 ms later. The partition was lost | A domain above 55.7% of the weight is no single fault, as the guarantees already said. No check before the removal could help: the domain may as well fail just after it |
| 403017812 | The cut of a host omitted the witness, which led. With little traffic, the first reports named only the links to one peer, so that peer's card was suspected first, and the host's own next. A re-sent deletion then timed out after the merge | The cut includes the witness |

With these changes alone, all seven seeds pass on their commit.

The last case is a limit of the detector, which the manual now states: reports of one pair of hosts do not show which of them has failed. It costs timeouts of re-sent control packets, and no record.
To tell them apart, the leader would have to make both hosts probe a third before it suspects either. That delays every failover for a link by a round trip, and was not built.

## A further seed: no controller took over

Seed 511000098 of the next 20,000 had no leader for 20 s. All three controllers had restarted, and every card that answered was suspected. So the only unsuspected members on other hosts were the controllers' earlier processes
and a crashed card, and each controller took its own host for isolated. A card's next process already agreed to a takeover in its place; now a controller's does too.
`one_takes_over_although_only_suspected_cards_answer` fails without that.

## Review

An independent review found two of the simulator's changes weaker than before. The cut that spares the witness is drawn again. The other was that `detect_split_domain()` permitted timeouts until the end of the run.
It now permits them only for packets that are pending between the split and that fault's recovery.
