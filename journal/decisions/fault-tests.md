# Fault tests on real processes

## Problem

The simulator replaces the links, the stores, the launcher and the scheduler, and its duty cycles take
no time. The promises must also hold with all of those real, judged only by what a client sees.

All figures here come from a 32-core machine that other jobs kept at a load average of 30 to 1,000.
They show what fails and what converges, not how fast the product is.

## Decisions

**The checker ignores the generator's labels.** It reads tuples, packet kinds, times and verdicts, and
has its own copy of the example policy. Tuples are not reused, so no search over orders is needed:
each event (open, reply, handshake, close) has a time from which it is possible and one from which it
is certain. Replacing each verdict of a real history in turn found one gap in the checker: the
generator sends a reply with the timestamp at which the first packet's verdict arrived, so
`established` on a first packet passed.

**Stopping a move at a step.**

| Option | Result |
|---|---|
| Slow pacing, and a fault at a random time | Reaches some step, but no test knows which. Kept for etcd |
| Fault points in the controller | Test code in the product. Not built |
| Holding SQLite's write lock | Several entries could pass between two polls. Not built |
| A trigger that fails appends beyond an index | Chosen. The test reads each entry, and knows the three cards of a partition at that step |

**No wall-clock limits.** `max_hold_ms` is one: with 1 s, a slow machine turns waits into timeouts.
The tests set 120 s, and show liveness with a second client that must open connections while the fault
lasts. That hides wrong defaults (finding 3) and needs long idle timeouts, so the soak keeps the
defaults and expiry.

**Cuts drop on input**, so that the sender gets no error, and fail unless their counters moved. That
check paid at once: seven tests filtered an address that the cluster did not use.

## Findings in the product

1. **Repair storms did not end.** With 4 to 6 service cards, 100 to 200 k connections and a 25 ms
   timeout, the loaded machine led to wrong suspicions. Each repair added a retired copy to most
   partitions, and the time to apply and merge grows with their number. Cards reached 500,000 to
   676,000 retired copies, stalled for over 1 s, were suspected again, and decided no packet until the
   run was stopped after 60 to 100 s, in 3 of 3 runs. No verdict was wrong.

   | Option | Result |
   |---|---|
   | Longer default timeouts | Slows every failover, and only moves the threshold. Not built |
   | Timeouts that grow with a partition's retired copies | Also delays the second card of a failed host. Not built |
   | A cap on concurrent suspicions | Must exceed a host's cards, and the storm needs only two. Not built |
   | Timeouts that double when a silent card returns, until the cluster has settled | Chosen. Similar loads converged after all 32 faults of 3 runs, in at most 23 s. A first fault is detected as fast as before |

   The storm now ends, but on a starved machine it still starts, and packets time out meanwhile. The
   lease does not adapt, and `up` selects longer timeouts only if the machine is loaded at that time.
2. **A card that could send but not receive stayed active.** Its clients had left, so nobody reported
   it, and its heartbeats arrived. `settings set` waited 103 s for it. The first version of the test
   passed, because it required no suspicion; the run time gave it away. The leader now suspects a member
   that keeps seeking a leader while most cards do not, and the test requires that.
3. **The default `max_hold_ms` was shorter than the failover of a host with the etcd leader.** Six
   host failures delayed packets by 508 to 1,185 ms, and 948 packets timed out. With
   `--controller-peers`, `up` now adds 2 s.
4. **A crashed etcd member could return only through a rolling restart**, which waits for each member's
   health in turn and so could not restore two. `restart --crashed` starts them together.
5. **Recovery from retired copies took up to 85 s after a storm of 1 s**, with idle cards. A merge that
   only revealed older sources kept its slot in the request window, so every 1,024 partitions waited
   for a suspicion timeout. The random simulations have at most 256 partitions, and never fill the
   window. The first guess, backfills blocking their owners' merges, was the smaller cause.

   | Version | Recovery on real processes | Simulated, 65,536 partitions: of 200 packets, decided within `max_hold_ms` |
   |---|---|---|
   | Before | 10 s, 85 s | 116 |
   | Separate windows for merges and backfills | 3.7 s, 9 s, over 24 s | 153 |
   | A merge that lowers `covers_from` frees its slot | 1.5 s, 1.5 s, 6 s | 200 |
   | Both (chosen) | 0.9 s, 1.8 s, 2.1 s | 200 |

## Failures that were the tests'

- The last reachable card accepts a FIN or RST and does not store it, as the protocol says. The test
  now tolerates exactly the closes sent during that outage. Such records stay until their idle timeout.
- 400,000 unanswered flows to one address were refused as a flood, rightly. The addresses now differ.
- When both copies are suspected in one entry there is no repair, and packets wait at the interface
  cards, not at a new owner. The test had waited for the latter.
- The first soak on etcd stopped after 716 s: 20 ms after SIGKILL a member apparently had not exited
  yet, so it was not restarted. A crash now waits for the exit, and convergence includes etcd. The soak
  was repeated with the same seed. `status` does not show a missing etcd member.

## The etcd soak's one failure in 1,689 events

Two etcd members and a service card crashed within 0.3 s, and the failover outlasted `max_hold_ms` of 1 s.

- **The soak injected a second fault.** It counted a member as recovered once its process ran, and so did
  `restart --crashed`. After that command returned, the member took up to 0.48 s more to pass a health
  check (6 restarts; the check itself takes 0.1 s). Both now wait for the health of every member, so an
  operator who restarts hosts in turn cannot lose the quorum either.
- **One second was too short even with a quorum.** Failing etcd's leader together with a service card, by
  SIGKILL or SIGSTOP, delayed packets by 459 to 992 ms in 16 events, with a suspicion timeout of 150 ms
  and a load average of about 45. With etcd, `up` now sets 3 s, and none of these packets timed out.

## Soak runs on the loaded machine

No run had a wrong verdict. The three that reached the final audit had no lost connection, duplicate
record or leaked copy. Only the shortest had no timeout or refusal, so the 30-minute soak had not
passed then. [audit.md](audit.md) has the later runs on quiet machines.

| Cluster and load | Suspicion timeout, hold | Has the fixes | Seconds, events | Timeouts, refusals |
|---|---|---|---|---|
| One host, SQLite, 300 k packets/s | 250 ms, 4 s | 4 | 1,800, 1,983 | 38, 4 |
| Three hosts, etcd, 30 k/s | Those of `up` | 1 to 4 | 241, 179 | 0, 0 |
| Three hosts, etcd, UDP, 30 k/s, seed 649987464 | 250 ms, 4 s | 1 to 4 | 1,081, 820 | 1,864, 240 |
| One host, etcd, 300 k/s | 150 ms, 1 s | All | About 400 (stopped), 407 | 1.6 M, 482 k |

- The last run failed only within 22 s, in which its generator also stalled for over 4 s. The first
  run, beside it, had its slowest late events in the same seconds. A stall of the machine is likely, but
  not proven.
- The third failed in one event: a host crash, then three wrong suspicions, then a recovery of 5 s. That
  matches finding 5, which its binary lacked. The run has not been repeated with the fix.

## The soak on three hosts with etcd

```sh
bench/run.py soak --hosts 3 --store etcd --transport udp --rate 30k --seed 649987464
```

All runs shared their CPUs with builds and tests, at load averages of 40 to 240. The last two had a session of raised priority (autogroup nice -15).

| Programs | Service cards | Result |
|---|---|---|
| 3b3a56b | 4 | Failed at 902 s. No wrong verdict. 2 timeouts after wrong suspicions at 423 s, and 733,266 once the load average passed 100; a starved card then stayed out for over 180 s |
| Between 3b3a56b and 0ae1b88 | 4 | 1,800 s without a timeout or refusal, but two crashes of a host with three of the five service cards each lost 6,290 partitions, as declared. The final count also exceeded the listing |
| 0ae1b88, with the soak of 40d3b3e | 5 | **Passed:** 985 events in 1,800 s, with 3.07 M packets in the checked history. The longest delay was 1.3 s |

Both failures of the second run were the soak's own. A host with over half of the cards [holds both copies](../../docs/ring.md) of some partitions, so its crash is no single failure; only the layout that is scaled to a small machine reaches that.
And the audit expected its raised timeouts to revive the records that had expired but were not yet swept.

## Two leads that were no bugs

| Lead | Result at 93a0a98 |
|---|---|
| After a one-way cut, an etcd member stays unhealthy under `healthy` | After six cuts of 14 to 19 s, the member needed 0.3 to 10.7 s. `status` was never `healthy` meanwhile |
| The controller grows with 1,024 silent embedded clients | It maps a ring of 0.6 MB for each, until the client closes. Repeated `status` with 512 clients also grew its heap to 241 MB, where it stayed after 150 calls, probably in the arenas of the HTTP threads |

## On a starved machine

At a lowered priority, beside other work with a load average of 90 on 32 vCPUs, 2 of 538 cluster tests failed at 473de0f. A flood test had packets that waited 4 s and timed out.
In `test_network_fault_of_each_role`, five of six service cards were suspected within a second, without an injected fault of any of them. For 0.9 s the sixth was the last reachable card: it
refused 65 packets, and five records stayed established after their FIN or RST. The one that was examined was closed in that interval, so this is the documented behavior of that card, and no lost write.

At 96a32ee, on a guest with much steal time, five other tests failed, and each passed when run again. Three had timeouts behind delays of 1 to 6 s, and one found a card empty after a needless slow-card failover.
**The fifth is not explained.** In `test_tcp_has_the_kernel_verdicts_across_an_owner_change[move_every_record]`, packet 5 of one IPv6 flow got `drop invalid` in the run with a rolling restart, and `accept established`
in the undisturbed one. Expiry was off, and no card was suspected. A packet that a client sent again after a stall, and that acted twice, could explain it; that was not shown. The assertion's message truncates the flow.
Pauses of an interface card later gave the same kind of difference, and no longer do: see [resent-packet-acts-twice.md](../bugs/resends/resent-packet-acts-twice.md).
[starved-cards-are-suspected.md](../bugs/detector/starved-cards-are-suspected.md) has the other symptoms.
