# Independent audit of the promises

## Ninth audit

The audit was independent of the implementation, at 651ec5c. [code-review.md](code-review.md#seventh-review) has what reading found. All guests had 8 vCPUs, of which one was
left free, and every recorder a new seed. Several hosts had 3 + 1 cards and two relays each, with etcd on three; the leader's host had up to four added cards in the first four rows.
Idle timeouts were 4.5 to 9 s, or 10 to 60 s in the rows marked "long". The generator checked every verdict, and the audit's checker 115 M packets.
Delays are the generator's, from each packet's due time. The load is a closed loop unless a fixed rate is stated.

**In 24 runs with 51 G packets, no single fault, and none of 59 pauses with a crash of another card, by itself caused a wrong verdict or a lost, duplicated or returning record.
Two crashes 9.8 s apart lost connections, because the first repair had not ended.** That loss was declared. No process exited unexpectedly, and no product code was changed.

| Cluster | M packets/s + flood | Events | Worst delay, ms | Findings |
|---|---|---|---|---|
| Six hosts, six recorders | 37 + 0.3 | 29: cards, relays, a controller, etcd, policy loads, rebalancing | 1,173 | 8 of 8 rebalances over 50 ms. One repeated SYN of a saved connection and 11,287 new connections refused |
| The same, one embedded | 38 + 0.3 | Every 10 s, a pause of one or three cards and a crash on another host; 10 times | 2,220 | **114 partitions lost in the last** |
| The same | 45 + 0.3 | 12 more | 1,239 | |
| Six recorders | 49 | Two interface cards paused, and a card added 12 s later; 7 times, once 6 s late | 735 | No loop of fences |
| Fixed, 70% of the peak without recorders | 46 of 52 | 23 rebalances | 31,561 | An overload, in which no packet failed |
| Fixed, 70% of the third row; long | 31 | 15 rebalances | 592; 4,160 on two hosts that were failed over | 15 of 15, from 58 ms. A plain echo's worst was 102 to 154 |
| The same | 31 | A host delayed by 100 ms; another capped at 200 Mbit/s | 796 on the others | Each was failed over in 0.4 s. Packets failed only on the delayed host |
| The same | 16 of 31 | Both together for 70 s, and a card added | 67,534 | `card add` returned in 31 s. **On the four other hosts, 12.2 M saved packets were refused and 2.3 M timed out** |
| Four recorders, one embedded | 30 + 0.3 | During 29 rebalances and 7 policy loads, hosts cut off in both directions and in one, paused, without power, destroyed | 663 on the others | 28 of 29. Packets failed only on the host that was cut off |
| Five hosts; again with long timeouts. Each also had an unsampled recorder | 25; 28, + 0.3 | That host cut off for 5 s, three times, during 15 rebalances | 447 on the others | The same, with 15 of 15 |
| 4 + 2 on a guest with up to 56% steal time; with etcd | 7; 3 + 1 | 53; 41, with 23 policy events | 267; 300 | 10 of 23 |
| The same, and 3 + 1, fixed at 70% of the peak without a recorder | 1.6; 3.0 | 68 rebalances | 154; 142 | 56 of 68. One addition moved 29% for a share of 25% |
| 5 + 2 on a guest without steal time; embedded | 17; 15 + 0.5 | 63 pauses, 38 with a crash and 12 with a policy load | 2,188 | One card 16% above the mean |
| The same | 24 | Five pauses of an interface card, each with an addition 12 s later | 168 | No loop of fences |
| 3 + 1; 4 + 2 there, fixed at 70% of the peak without a recorder | 29; 27 | 55; 58 rebalances | 1,140; 28,944 | Overloads, in which no packet failed |
| The same, at 70% of the peak with one | 17; 17 | 47; 48 rebalances | 312; 908 | 6 of 47; 25 of 48 |

### The declared loss

A card crashed while another was paused. Both were back within about a second, and were refilled by planned moves. When a third card crashed 9.8 s later, it had the only complete
copy of 114 partitions. The generators lost 56 connections, with 6,966 wrong verdicts; the 19 dropped packets in the histories all came after the declaration.
Promise 1 excludes this case, and the schedule was at fault for not waiting until two copies were back. The next run checked that before each crash.

The length of that repair is not explained. The eight before it took 1.4 to 6.3 s, and the twelve of the next run, which sampled `status`, under 4 s. The third card's host was the
busiest, and had been failed over as slow a minute earlier. By reading, only the receiver puts a repair ahead of planned backfills. `CopySender` serves both in arrival order, at
15,600 records a second on a congested link, and the controller starts planned moves while partitions are degraded. Neither was shown to be the cause.

### Still open

1. **At the peak, a repair across hosts can take 10 s or more,** for about 3 M records.
2. **Promise 3 is missed at a fixed 70% too:** always across machines, and in 31 of 95 rebalances on the quiet guest. Its seven cores also ran the generator and the scripted
   client, and a generator's lag carries over into later events. Counted from its submission, a sampled packet exceeded 50 ms in 1 of those 95.
3. **Six failovers for slowness, of 23 cards, had no injected cause,** in 18 minutes across machines. Three were at the fixed 70%, and none failed a packet. One of these guests had 41% steal time.
   There was none on one machine.
4. **The second of two slow hosts stays in service,** as documented, and 1.3% of the packets that the other hosts sent failed.
5. With `--history`, the generator's `max_round_trip_us` was always 0. Since fixed.

### Where the audit was wrong

| Report | Cause | Evidence |
|---|---|---|
| The generator of the host that was cut off had 42 lost connections, and in a repetition 857 wrong verdicts | The cut of 5 s outlasted the short timeouts | Each of the 857 came at least 9.03 s after the last accepted packet was sent, with a timeout of 9 s. The 42 were not sampled; the ten printed ones were handshake and close steps, with timeouts of 5 and 4.5 s. Two cuts with long timeouts gave none |
| The checker found 161,345 wrong first verdicts in three runs | The previous recording had left a policy that denies some ports | Given that policy, it finds none in the same histories |
| The checker passed a run whose generator was 29 s behind | It counted a delay from the packet's submission | It now counts from the due time |

## Eighth audit

The audit was independent of the implementation. [code-review.md](code-review.md#sixth-review) has what reading found. All guests had 8 vCPUs, every recorder a new seed and a
closed loop, and the idle timeouts were 4.5 to 9 s. Several hosts had 3 + 1 cards and two relays each, with etcd on three. The generator checked every verdict, and the
audit's checker 106 M sampled and scripted packets. The code was c8f8eba, and in the rows marked "fixed" that commit with the fix below.

**In 17 runs with 45 G packets, no verdict was wrong, no record was lost, duplicated or returned, and no process exited unexpectedly.**
They include 88 pauses, most of them longer than the suspicion timeout, after which a second card was crashed. One defect refused saved packets.

| Cluster | M packets/s + flood | Events | Worst delay, ms | Findings |
|---|---|---|---|---|
| Six hosts, six recorders | 36 + 0.3 | 35: cards, relays, rebalancing | 725 | 12 of 12 rebalances over 50 ms, up to 322 |
| The same | 36 + 0.3 | 24 faults of a controller and etcd, during 22 rebalances | 654 | 22 of 22, up to 599 |
| Four recorders, one embedded | 27 + 0.3 | 12 pauses of a card or of a host's three, each with a crash on another host | 2,206 | One repeated SYN of a saved connection refused |
| The same, one on a host that was cut off | 23 + 0.3 | During 42 rebalances, hosts cut off for 5 and 2 s, paused for 4 s, delayed by 100 ms, without power, destroyed | 2,181 | **10,386 saved packets refused**; 42 of 42; movement |
| Five hosts, three runs | 19 to 21 | Pauses of interface cards, and rebalancing | 909 | **3,049 saved packets refused** in one run; movement |
| Five hosts, fixed | 23 | 15 such pauses, each with an addition when its fences expire | 495 | |
| The same, fixed | 19 + 0.2 | 39: cards, relays, a controller, etcd, rebalancing | 475 | 4 of 6 |
| 4 + 2 on one machine; fixed | 17; 20 | 33; 32, with policy loads | 219; 243 | 3 of 10; 2 of 9 |
| The same, with etcd; fixed | 12; 13, + 1 | 33; 33 | 273; 238 | 6 of 10; 4 of 9 |
| 5 + 2, also embedded in a flood; 6 + 2; 5 + 2, fixed | 16 to 24 | 126 pauses, 76 with a crash and 24 with a second pause | 1,034 | 272,463 timeouts |

The last row's timeouts are expected: recovery waits for the paused card, whose pause of up to 2 s exceeded `max_hold_ms` of 1 s. With 3 s, across hosts, none timed out.

### Defect fixed

Twelve seconds after a host's pause, its healthy interface card refused 80% of its packets for 15 s, and counted 12 M redirects. That is the lifetime of a
[session fence](../../docs/protocol.md#interface-cards). A card erased a fence when it expired, but transit prolongs each copy. A copy with less lifetime than transit time
therefore counted as new at each receiver, and was passed on again. Each arrival changed the number that the fenced card has to confirm. The loop needs a first
message between two cards just before the expiry, which a rebalance supplies. An expired fence now stays known for a minute.

| Evidence | Before | After |
|---|---|---|
| Hops of a fence of 10 ms with 20 ms of transit, in `fence_whose_transit_outlasts_it_does_not_circulate` | 100, the test's limit | 2 |
| A card added 11.8 to 12.3 s after two interface cards were paused: trials with a loop | 1 of 9, with 5.9 M redirects | 0 of 15 |

The second row is too few trials to prove the fix by itself. No trace of the fences was taken, so the cause rests on the timing, the counters and the first row.

### Still open

1. **Promise 3 is missed in a closed loop:** in 113 of 119 rebalances across machines, many of them beside faults, and in 15 of 38 on one machine.
2. **At least eight service cards were failed over as slow with no slowness injected,** each alone, in about 25 minutes across machines. Two of those fell into the loop of fences.
3. Three additions reported 0, 6.5 and 5.5% of the records as moved, for shares of 5.0, 5.2 and 6.2%. The first card was failed over while it filled. The others were not examined.

## Seventh audit

The audit was independent of the implementation. [code-review.md](code-review.md#fifth-review) has what reading found. The scripted client
now also sends wrong RSTs and can steer, and relays can be failed. Every recorder had a new seed and a closed loop. The generator checked every
verdict, and the audit's checker 12 M sampled and scripted packets.

**In 10 runs with 11.5 G packets, no verdict was wrong, no record was lost or duplicated, and no saved packet was refused or seen to time out.**

| Cluster | Commit | M packets/s + flood | Events | Worst delay, ms | Findings |
|---|---|---|---|---|---|
| Six 8-vCPU guests, 3 + 1 cards and two relays each, six recorders | 16d84e3 | 18.5 + 0.3 | 21: cards, relays, a controller, rebalancing | 545 | 5 of 7 rebalances over 50 ms, up to 65 |
| The same, three recorders on healthy hosts | 16d84e3 | 13.1 + 0.3 | During 25 rebalances, a host cut off for 5 s, paused for 4 s, delayed by 100 ms, and without power | 877 | 10 rebalances over 50 ms; movement |
| 6 + 3 on one machine | b5508dd | 40 | 19, with policy loads | 249 | |
| 5 + 3, etcd | b5508dd | 20 + 2 | 21 | 936 | A restart of 247 ms; timeouts |
| Four loopback hosts with relays, embedded | b5508dd | 13 + 0.1 | 17 | 91 | Rebalances of 60 and 65 ms |
| The same, standalone | b5508dd | 12 + 0.1 | Three hosts paused, then killed, in turn | 592 | |

The last four ran two at a time, unpinned and beside other tests. They had also run at 410c739, with 6.0 G packets and no rebalance over 27 ms.

### Still open

1. **Promise 3 is missed at the peak,** across machines and on a busy one.
2. **Re-sent flood packets time out.** 194,066 first packets got `timeout` with `unconfirmed_quota`, as rule 14 requires. The 58 in the sample were all of the flood.
3. **`status` once showed two rejoined cards as active and empty, with no rebalance.** The likely cause is that the rebalancer's summary lags one entry behind the members.
4. Two additions that overlapped a host fault reported 3.5 and 6.6% of the records as moved, for shares of 5.0 and 5.2%. The other four were within 10% of theirs.

No recorder ran on a failing host, and no machine was destroyed.

### Other checks

| Check | Result |
|---|---|
| 61 mutations at 410c739 | 59 detected. One more is since a new scenario, and one was [withdrawn](code-review.md#fifth-review) |
| Wrong RSTs after an addition, a crash and a rolling restart | 0 of 20,000 connections lost in each |
| Idle UDP with two failovers | Accepted at 117 s, dropped at 123 s; fullest card +1.3% |
| Six timed captures | None differs from Linux |
| 116 re-encoded or mistyped policy, settings and daemon files | 86 accepted as the original, and 30 rejected with their cause. Only for settings were the loaded values compared |
| `scripts/demo.sh` in a minimal Debian 12 chroot | Passed |
| `scripts/test.sh` there, without the fault tests | Nine tests lacked `/etc/hosts` or `/etc/services`, and pass with `netbase`. One found its port in use. One ended with a host out as slow after its bandwidth was back |

### Where the audit was wrong

The checker took a dropped wrong RST during a policy load as proof that the record was gone, and reported 42 returning records.

## Sixth audit

The audit was independent of the implementation. Six 8-vCPU guests ran 3 + 1 cards each at b3eb6a8, with etcd on three, default settings and MTU 9,000.
Every host had a recorder with a new seed, at 70% of the hosts' mean peak. The peak was measured once per configuration, without the recorders.
The default idle timeouts leave only the short ones exercised, and the scripted client is always standalone.

**In five recordings with 14 G packets, no verdict was wrong, no record was lost or duplicated, and no process exited unexpectedly.** The goals for
availability and delay were missed. A cell has the healthy hosts' worst delay from a packet's due time, and the echo's, in ms.

| Event | Direct links, 4.56 M packets/s per host | Embedded, 3.99 M | Relays, 6.55 M |
|---|---|---|---|
| Undisturbed: hosts whose p99 was within twice the echo's | 5 of 6 | 5 of 6 | 3 of 6 |
| Undisturbed | 249; 152 | 366; 154 | 867; 67 |
| A card added. The limit is 50 plus twice the echo | 347; 169 | **1,047**; 177 | **3,664**; 215 |
| That card removed | **2,264**; 157 | **2,726**; 179 | **8,618**; 85 |
| A service card killed | 1,849; 139 | 2,751; 182 | 14,324; 211 |
| One paused for 3 s | 338; 132 | 2,187; 166 | 19,164; 154 |
| The leader killed | 349; 152 | 2,080; 125 | 21,741; 175 |
| A host delayed by 100 ms for 8 s | 1,046; 178 | 1,181; 147 | 33,957; 182 |
| A host cut off for 5 s | 404; 143 | 1,455; 158 | 37,512; 225 |
| A host destroyed, in a separate recording | 501; 141 | 693; 216 | Not run |
| Healthy hosts: the generator's saved packets refused; timeouts | 0; 0 | 0; 0 | **849,082; 654,266** |
| Healthy hosts: repeated SYNs of saved connections refused | **56** | **1** | **1,366** |
| Healthy hosts: the generator's new connections refused | 926 | 767 | 22,245 |
| The delayed and cut host: saved packets refused; timeouts | 140,232; 294,936 | 21,293; 240,262 | 128,548; 219,011 |

Delays of seconds are clients that fell behind their schedule, and they carry over into later events. The relay run also had
`experiments/remote_write_pacing.patch`. Beside the recorders its rate was an overload: hosts delivered 76 to 96% of it, and with
`slow_delay_ms=5000` and without the patch one still fell 11 s behind.

### Defect fixed

A card that is filling or draining owns few partitions, so any lasting wait made it slow: "in 166 ms it decided 0% of the packets that a healthy card does".
Its host's three healthy service cards were failed over with it, and the operation moved up to 26% of the records in place of 5%. That hit 3 of 8
additions and removals. Such a card now needs a severe backlog, and implicates no other. It then hit 0 of 4, which is few; the rest of the audit was not repeated.
The tests are `slow_new_card_is_failed_over_without_its_host` and `new_card_behind_a_short_queue_is_not_slow_for_its_few_packets`. A new card whose
data passes only every 120 ms for over a second is still failed over, alone.

### Still open

1. **Failing over a host's only interface card can harm its client.** Without an injected fault, one decided 46% of the healthy rate for 301 ms. Its client then
   crossed the network twice, and got 60 to 80% of its rate until the card rejoined after 5 s. That caused the 2,264 ms, and it recurred after the fix. On the delayed
   host the standalone client got at most 0.7 M packets/s, and the embedded one 2.2 M.
2. **Near saturation, slower guests are failed over repeatedly.** The relay run had five further such failovers in 55 s. The last was still being repaired when another host was
   delayed, and that host was never failed over as slow. The refusals of saved packets fall in that interval. The guard against two slow parts is the likely cause.
3. **An interface card refuses every SYN for a congested link,** [also those of saved connections](../../docs/overload.md). Short queues caused that at 70% of the peak, even undisturbed.
4. **`join` chooses 150 ms, which is short for these guests.** At the peak with 4 + 1 cards, 6 of 13 runs suspected healthy cards for silence, and so did one recording.
5. With `--gtest_random_seed=1`, `only_one_of_two_slow_cards_is_failed_over` and `card_with_a_slow_cpu_loses_its_load/0` fail, with and without the fix.

The checker also reported the processes that the audit had killed, and no convergence while a destroyed host had not been removed by force.

## Fifth audit

The audit was independent of the implementation. It reviewed the tests that changed since 1f1bd9e, read the new tracker, parser, client
and flow-id code, and sent its own inputs to small clusters with default settings.

### Defects fixed

| Defect | Cause | Test |
|---|---|---|
| An `ingress_index` of 1,024 or more, which the API permits, corrupted memory; 5,000 crashed the application | One of two copies of the batch allocation did not reduce the index | `every_ingress_index_selects_a_card` |
| An outside peer could open a denied SCTP association through a closed record | See [sctp-states.md](sctp-states.md) | `peer_opens_no_denied_association_through_an_ended_one` |

### Changed tests and checks

| Change | Judgment |
|---|---|
| A SYN or SYN-ACK needed no saved record after any FIN or RST | Too wide. It now applies only once the closed timeout can have passed |
| A record could expire late by all the time that its partition was being copied | Looser than before where the owner did not change. The earlier bound, one timeout after the last handoff, applies again too |
| The balance check's minimum rose from 1.65 to 3 partitions after 2 failures in 200,000 runs | Kept. It was fitted to the failures, but the release allowed 6 and had no lower bound. It says little about seeds with 16 partitions or fewer; the ring's unit tests check the 15% |
| Single-fault seeds remove no draining card | Kept. The failing run had one card left, for which nothing is promised. Other profiles still remove them |
| 0.1% of TCP verdicts may differ from Linux across an owner change | Kept. The test is new, and also requires the verdicts of an undisturbed run. The earlier tolerances are unchanged |
| A re-sent deletion reports success without a record | Kept. `conntrack -D` deletes and counts only what its scan found. The model allows it only for a second attempt |
| `link_suspicions_back_off_during_a_repair` waits one heartbeat interval between cuts | Its assertions are unchanged. Why it needs the wait was not established |
| Earlier rules for RSTs, SCTP, fragments and the last reachable card's timers; the order of families in a message; a timeout counted on the replica's clock | The old tests asserted the defects, a format, or a clock without drift |

### Runs

| Input | Result |
|---|---|
| Wrong RSTs after an addition, a crash and a rolling restart | 0 of 20,000 connections lost in each |
| Idle UDP with two failovers | Accepted at 117 s, dropped at 123 s; fullest card +1.0% |
| 84,000 frames through the bridge: shuffled fragments with three identifiers, spoofed sources, corrupt SYNs | No wrong verdict |
| 594,000 frames of both families on two device paths, standalone and embedded, most during a rolling restart | No wrong verdict |
| 240,000 descriptors with random kinds, flags and protocols | One result each; no card exited |
| `replay` of 3 M SYNs | All accepted, in 30 s |
| Weight 0.1, a flood of 200,000 SYN/s, two crashes | Fullest card at most +9% in 38 samples |

### Still open

- With `overload_queue_length=1`, a card of weight 0.1 [reaches +17%](fair-admission.md). That was not measured again.
- As in Linux, forged FINs, or a SYN after an RST that Linux does not check, end a connection, and a stray INIT replaces an SCTP tag.
- Pickup, which is off by default, accepts an ACK with a bad checksum. Clients do not know when it is on, and would have to verify every segment.
- Device path ids are freed only by `down`. The 128th path is refused with that reason.

## Fourth audit

The audit was independent of the implementation. It read the changes since ef72088, and recorded at d6be129.

**In 12 recordings with 8.7 G packets, 31 host faults and over 1,800 pauses of interface cards, no saved connection got a wrong
verdict, no record was lost or duplicated, and no denied connection continued.** Packets timed out only on a host that was paused or
cut off for longer than `max_hold_ms`, and in a split into halves.

### Defects fixed

1. **A policy load could make `down` stop a host undrained.** Moves paused while the load awaited a sweep, and `down` gives up after
   5 to 10 s without a log entry. Two hosts that stopped together could then lose records. Moves now continue while a card drains.
   The first fix allowed them only until the card was empty, and the test still failed: the command also awaits the other moves.
2. **Replacing a staged policy stalled the card that was compiling it.** The destructor of a `std::async` future waits for its
   thread, whose nice value is 15. So did an activation that had not waited for this card. The future is now kept until it is ready.

   | Stall with 10,000 rules, three runs | Idle core, ms | Busy core, ms |
   |---|---|---|
   | Before | 36, 43, 37 | 708, 878, 789 |
   | After | 0.001 each | 0.001 each |

The lower threshold of heavy addresses was suspected of refusing a popular server at the onset of an overload. One simulated card of
48 had 48 onsets, with 6,000 or 12,000 queries a second to one resolver. Replies after 20, 50 or 100 ms caused no refusal. With 12,000
and 200 ms, 382 of 1,152,000 were refused, and none with the former threshold. That is documented, not changed.

### Runs

The machines had 6 vCPUs, of which 5 were used, with relays, etcd on three, and three recorders. One recorder used the interface
cards of all hosts, and one was on a host that failed. [scale-out.md](scale-out.md#faults) has the figures of each fault. The last three rows
used 16 vCPUs of one machine, beside other heavy work.

| Cards | Packets/s + flood | Events | Worst delay | Findings |
|---|---|---|---|---|
| 18 + 6 on 6 machines | 2.1 M | 10 faults, one at a time | 7.8 s | Order; balance; timeouts and refusals |
| The same | 2.6 M + 0.3 M, one client in a closed loop | 17 short cuts and pauses, rebalancing, 42 policy loads | 1.4 s | Balance |
| Growing to 135 + 5 | 0.9 M | A machine destroyed, two mass joins, 3 short cuts, 18 policy loads | 3.3 s | Wrong suspicions; one connection refused |
| 7 + 4 | 85 M, closed loop | 19, and 702 overlapping pauses of interface cards | 93 ms | |
| 24 + 6 | 17 M + 2 M, closed loop | 26, and 1,146 such pauses | 168 ms | Delay |
| 5 + 4, etcd and UDP | 31 M + 0.5 M, closed loop | 20 | 96 ms | Delay |

### Still open

1. **A large policy load on crowded hosts causes wrong suspicions and changes of leader.** `card add` had put 28 cards on five cores and
   left the suspicion timeout near 150 ms, where `join` would choose about three times that. A further run separated the events. The joins
   alone delayed packets by 0.5 and 0.9 s, with one suspicion. Frequent `status` queries had no effect. Two loads of 8,000 rules caused
   12 suspicions, two changes of leader and a delay of 1.9 s. `card add` has since been made to raise the timeouts. Whether that cures it was not tested.
2. **Order after an outage longer than `max_hold_ms`.** On the host that was cut off for 5 s, five packets overtook their connection's
   first packet and were dropped. Overtaken packets [are now refused](deadlines-and-client-failover.md), which was not run across machines.
3. **Balance.** Six failovers of one host, 12 to 18 s apart with idle timeouts of 40 s, left a card 17% above the mean. Its excess expired
   40 s after the last one, so each failover had restarted the same timers. A card of weight 0.1 was once 24% above its share in a flood.
4. **Rebalancing exceeds 50 ms** on a machine with other work: 85 ms once, and 136 ms while interface cards were also being paused.
5. **A load waits while a partition has no reachable complete copy,** unless the leader has seen the previous sweep finish. No partition gets
   the new policy meanwhile. This follows from reading, and `docs/protocol.md` states it.

After those two fixes, the three runs were repeated on one machine at e65c879, for 35 s each and with new seeds. The only
findings were five delays over 50 ms during rebalancing, beside other heavy work.

### Where the audit was wrong

- Reading found no defect in the fence. The simulator then found one, in [held requests](late-duplicates.md#the-fence).
- The checker reported leaked state for recorders that ended while another still sent, and the killed relay as an unexpected exit.

## Third audit

The audit was independent of the implementation. The defects found by reading are in [code-review.md](code-review.md#third-review).

**In 12 recordings with 19 G packets, 183 events, 130 policy loads and 24 host faults, no connection was lost, no packet
timed out, and none was accepted while the policy denied it.** One packet of a connection that had been reset got a wrong verdict. The runs used
16 vCPUs beside other heavy work, and hosts were network namespaces. Three ran at 7d832d6, with no finding but the first below. These are at 4d1a357:

| Cards | Packets/s + flood | Events | Worst sampled delay: any event, rebalancing | Further findings |
|---|---|---|---|---|
| 7 + 4, beside earlier runs' checkers | 55 M, closed loop | 21 | 230 ms, 119 ms | Delay; balance; two repeated SYNs refused |
| 24 + 6 on shared cores | 75 M + 2 M, closed loop | 21 | 126 ms, 13 ms | |
| 5 + 3, etcd and UDP | 32 M, closed loop | 24 | 116 ms, 22 ms | Nine records missed by the sweep |
| 7 + 4, beside earlier runs' checkers | 40 M | 20 | 603 ms, 603 ms | Delay |
| The same without them | 40 M | 14 | 31 ms, 20 ms | |
| 3 hosts and a client's | 25 M + 0.1 M, closed loop | 8, and 6 host faults | 935 ms | |
| 4 hosts and a client's, with relays | 10 M + 0.05 M, closed loop | 7, and 10 host faults | 1,102 ms | One wrong verdict |
| 4 + 6, overlapping pauses of all interface cards | 6 M | For 17 s | 46 ms | |
| 4 + 2 | 1 M | 17 pairs of loads | 25 ms | |

The recorder now denies open connections by small edits of 8,000 rules: a set element, a removed rule and a moved rule. With the
retention filter's generation check removed, the last row had 879 accepted packets of denied connections. The generator noticed none.

### Left open by it

The first two have since been fixed.

1. **A reverted denial spares idle connections.** A record is evaluated by its next packet or by the sweep, so 76 to 2,614
   scripted connections of each run with loads continued after a later load. Nine had been denied for 11 to 14 s, longer than a sweep, while
   partitions kept moving. Making each load wait for a complete sweep would delay the rollback of a mistake, so it is documented.
2. **A late SYN reopened a closed connection.** It had entered a host as that was cut off, and was answered through another after
   484 ms. The cut healed about when the client sent its RST. The client's next packet was `invalid` and the server's were accepted, as in
   `SYN_SENT`. The duplicate itself was not observed. See [late-duplicates.md](late-duplicates.md#review).
3. **Crowded cards are suspected while their tables fill.** Runnable cards went up to 191 ms without CPU time there. No connection was lost.

   | Cores, cards | `suspicion_timeout_ms` | Suspicions in each run at peak load |
   |---|---|---|
   | 2, 4 + 2 | 240 | 0, 0 |
   | 16, 4 + 2 | 10; 150 | 0; 0 |
   | 16, 8 + 6 | 10 | 0 |
   | 16, 38 + 10 | 10 | 1, 2, 0. The last run had 8 timeouts |
   | 16, 38 + 10 | 160 | 0, 2. The last run had 108 timeouts and 12,735 refused connections |

4. **Rebalancing exceeds 50 ms** if another process takes a part of a card's core.
5. **One card held 18% more than its share** after two crashes in a row, with idle timeouts of 12 s. It was later traced to [expired records that awaited the sweep](idle-timers.md#a-card-18-above-its-share).

### The second audit's 62 lost connections

That run cannot be examined any more, so it was repeated with an unsampled history and timeouts of 10 s.
`experiments/idle_losses.py` bounds each lost connection's idle time by the send and receive times of its last two packets.

| The generator's worker | Lost, by the generator and by the history | Certainly idle for 10 s | Certainly idle for less |
|---|---|---|---|
| Stopped for 6.4 s | 144 | 144 | 0 |
| Starved of CPU time for 12 s | 96,936 | 96,259 | 0 |

In the first run, the shortest idle time of a lost connection was 10.00002 s, and the longest of a surviving one 9.997 s. Keepalives
are 4.5 s apart, so any lag over 5.5 s loses connections. The second run's other 677 have bounds on both sides of 10 s.

## Second audit

The audit was independent of the implementation, and read the changed packet path before running it. The first
audit, which wrote the recorder and the checker, is [below](#first-audit).

**In 37 recordings on one machine with 25 G packets and over 330 events, and five runs on five or six machines,
no saved connection got a wrong verdict, and no record was lost, duplicated or expired early.** Four defects
were fixed. Promises 3 and 5 and the order of packets did not always hold.

### The checker had gaps

The generator keeps a connection within 45% of its timeout and waits for each verdict. So nothing checked
early expiry, returning records, order or fragments, and `restart --crashed` hid any crash that the
recorder had not caused. A scripted client now sends that traffic, with idle timeouts of 2 to 40 s.
Each of three mutations of the product then ran for 16 s:

| Mutation | Generator's wrong verdicts | Audit |
|---|---|---|
| A packet of an unconfirmed or closing record clears its exact age without a write | 0 | 213 saved packets dropped, 30 records lost |
| Withdrawn packets are sent again in reverse order | 0 | 130 order violations |
| Replicas ignore deletes | 0 | 85 records returned |

### Defects fixed

1. **The failure of one relay stalled the whole cluster.** The leader on that host still reached etcd. Its own
   cards reported the remote ones, and the host probe added their siblings, which still counted as heard. It
   suspected 13 of 16 cards, and then took the lead back twice, because its cards were the only unsuspected
   ones. Packets waited 2.8 s, until the relay returned. A leader now acts on reports only if it has heard
   another host within the suspicion timeout. Seven such faults then took 0.4 to 0.7 s, with no wrong suspicion.
   The first regression test passed without the fix, because it checked only the final state.
2. **A card with 8% of a CPU let packets time out, even in a closed loop.** It answers probes, so it is never
   suspected. Its 20 ms leases expired between its time slices, so it held every request. The first guess,
   grants that arrive expired, was wrong: at 1 M packets/s nothing timed out. Setting a 200 ms lease showed the
   cause. Such a card now requests 1/8 of `max_hold_ms`. Eleven busy processes shared its core for 4 s:

   | Version | Timeouts, alternating runs | Worst delay, ms |
   |---|---|---|
   | Before | 23,184; 11,564; 25,380 | Over 1,000 |
   | After | 0; 0; 0 | 482; 437; 813 |

   The closed loop still falls from 110 M to about 6 M packets/s meanwhile. Failing the card over would be
   faster, but the controller cannot tell it from an overloaded cluster, where a repair makes things worse.
3. **An expired packet was sent again until the next expiry scan,** up to 31 ms later. Every batch that it
   joined missed its deadline. It was found by reading, after one reordered handshake in a double fault.
4. **The last reachable card admitted a connection from an unacknowledged, merged record.** The gap was known,
   and a scenario reproduced it. Merged records are now dirty, as rule 10 says.

### The last runs, at ae8ae86

One machine is 16 vCPUs, beside other work. Delays count from submission, over the sampled packets.

| Cards | Packets/s + flood | Events | Timeouts | Worst delay: any event, rebalancing | Violations |
|---|---|---|---|---|---|
| 7 + 4 | 113 M, closed loop | 17 | 0 | 35 ms, 26 ms | Balance |
| 24 + 6 on shared cores | 81 M + 3 M, closed loop | 19 | 0 | 79 ms, 16 ms | Balance |
| 5 + 3, etcd and UDP | 29 M, closed loop | 18 | 0 | 192 ms | None |
| 7 + 4, a second fault during the repair | 20 M | 13 pairs | 292,839 | 1,043 ms | Only timeouts and refusals |
| 7 + 4, no fault, three runs | 50 M, 50 M, 70 M | 30 | 0 | 254, 535 and 204 ms | Delay; one run refused 181,363 connections |

Shortly before, the store was deleted repeatedly under load, and the last reachable card was killed four
times. Neither lost a connection.

The other runs used 8-vCPU machines with 4 + 1 cards and a generator each, etcd on three, and continuous
rebalancing. The suspicion timeout was 353 ms, and 150 ms in the last row. The figures are those of the two
hosts that never failed. Clients on a host that was cut off got timeouts, and no wrong verdict for a saved connection.

| Packets/s + flood, per host | Faults, one at a time | Timeouts | Worst delay |
|---|---|---|---|
| 3.1 M, closed loop | Power loss of the leader's host; pause; cut both ways, outbound and inbound; the leader's relay | 0 | 1.2 s |
| 0.7 M + 0.25 M | Two power losses; pause; 1% loss, duplication and reordering; clock steps of 3 h; cut; cut between two hosts | 0 | 1.7 s |
| 3.5 M + 0.2 M, closed loop | `down` (4 s); the leader's host destroyed | 0 | 0.8 s |
| 0.7 M + 0.1 M | A host limited to 100 Mbit/s; a split into halves; a power loss during another host's pause | 387,843 | 6.0 s |
| 2.1 M + 0.05 M, closed loop; five hosts, no relays, MTU 1,500 | Pause; cut; power loss | 0 | 0.8 s |

### Left open by it

1. **Rebalancing exceeds 50 ms at a fixed rate.** In the 535 ms run, no core was free, so the added card was not
   pinned. In the others it shared the last core with the controller and the recorder. That cause is not proven.
   A closed loop with 15 M connections reached 119 ms.
2. **Balance.** While a flood is refused for lack of time, a card that has just joined or returned holds more of
   it, and so does a card of low weight. The excess was up to 38%, and 128% at weight 0.1. The limit for heavy
   addresses is per card, not per partition, which is the likely cause. Without a flood it was at most 16%,
   except for 55% on a host that was cut off at the end of a burst of connections, which then fell idle. Short
   idle timeouts enlarge all of these; with the defaults the worst was 9%. Additions moved 0.91 to 1.03 of their
   share, and once 0.87 in a flood. The flood's part is [since fixed](fair-admission.md#the-heavy-count-follows-the-partitions).
3. **Order after an outage longer than `max_hold_ms`.** A batch has the deadline of its oldest packet, so the next
   batch can overtake a late one. Two hosts that received nothing for 4 s reordered 60 of their 990,000 pipelined
   handshakes; a cut of 1.5 s reordered none. `docs/client.md` has this exception.
4. **A client that polls rarely loses its UDP window.** At 10,000 packets/s on an idle cluster, a poll every 1 or
   10 ms gave delays under 60 ms, every 30 ms up to 1.6 s, and every 50 ms 36% refusals. `DelayWindow` counts the
   client's own lateness as queueing. [Since fixed](udp-link.md#a-client-that-polls-rarely).
5. **A host with too little bandwidth is not failed over,** and its packets time out for as long as that lasts.
   `status` now names its cards: see [failure-detection.md](failure-detection.md).
6. The election can still alternate between two controllers once most cards are suspected. Fix 1 removes the
   one way that was observed. By reading, a cut of only the outbound UDP of the leader's host is another; it was not tested.
   Since reproduced and fixed: see [failure-detection.md](failure-detection.md).

### Where the audit was wrong

- On an overloaded machine, the generator reported 62 lost connections, with `idle_limit_exceeded`: it was 6.4 s
  behind, and the timeouts were 10 s. None of them was in the sample, so the evidence is indirect. The same seed
  with the default timeouts lost none. In an unsampled run with late keepalives, it reported 2,611, and the checker
  found that each had been idle for its timeout. [Since reproduced](#the-second-audits-62-lost-connections).
- The checker took `LAST_ACK` after one re-sent FIN for a record without a cause.
- It reports a close that the last reachable card did not store as a rollback. That exception is documented.
- The scripted client's own stalls counted as rebalancing delay.

## First audit

### Problem and method

Every checker so far had been written with knowledge of the implementation. An independent
audit listed the promises (`docs/guarantees.md`) and wrote `tests/audit/` from them, without reading the
fault tests' history checker.

The runs used 8-core AMD EPYC virtual machines, of which 7 cores were used. One machine has 4 + 2 cards
unless stated otherwise. Several machines are four hosts with 3 + 1 cards, etcd on three, and a client host,
joined by tunnels with a round trip of at least 2 ms. `up` chose a suspicion timeout of 150 ms, once 226 ms.
Speeds vary between machines, so the delays are indications.

**In 49 recordings with 20 G packets, 1,900 local events (some idle) and about 60 host faults, no verdict
was wrong, and no connection was lost, duplicated or rolled back.** The generator checked every packet, and
the audit's checker a sample of up to 3.4 M per recording. Promises 3, 4 and 5 did not always hold.

### The last runs, at 38c97c6

| Run | Packets/s + flood | Events | Timeouts | Refused, without the flood | Worst delay | Violations |
|---|---|---|---|---|---|---|
| Peak, SQLite | 23.6 M | 55 | 0 | 0 | 222 ms | Balance |
| Peak, etcd and UDP | 6.6 M | 34 | 0 | 0 | 264 ms | None |
| Flood | 2 M + 1 M | 46 | 0 | 1,170 (0.14%) | 406 ms | Balance; rebalancing delay of 85 ms |
| Several machines, peak and flood | 3.4 M + 0.3 M | 9 host faults, with reweighting | 0 | 0 | 885 ms | Balance |

Earlier runs also had one-way cuts, cuts between two hosts, lossy links and slow disks. With clients on
both sides of a partition, or a suspicion timeout of 5 ms, packets timed out and none was wrong. After a
power loss of all five machines, `restart --crashed` restored the policy and settings.

### Faults fixed

#### 1. A failover in a flood caused the refusal of all new connections

A repair restarts idle timers, so its partitions expire nothing for 10 s while the flood adds to them. The
card that got them back was at up to 113% of its quota. The existing test killed a card and never restarted
it. Each row is one run of 90 s with one seed, a flood of 500 k SYN/s and about 30 failovers.

| Version | Refused, of 600 k legitimate connections | Timeouts |
|---|---|---|
| Before | 106,901 | 17,527 |
| Re-sent packets of heavy addresses leave 1/32 of the quota | 102,615 | 41,560 |
| Inherited records do not count against the quota | 0 | 0 |
| Both (chosen) | 0 | 0 |

The first change gains nothing here. It stays for packets that are re-sent without a change of ownership:
its unit test has 39,333 refusals without it. The second lets a card hold up to twice its quota.

The exemption first ended with the records' timeout, before the sweep had deleted them. In a UDP flood that
refused 1,176 connections, 30 s after a failover. With 10 s more, the same seed refuses none.

#### 2. A host could not restart after a power loss

The first run found empty configuration files, which ce5b454 had just fixed. A later run cut one host's
power twice: the restarted controller had rewritten the certificates without a sync, and etcd could not
start. Later faults then had no quorum, and 127,253 packets timed out. `write_text_file` now syncs before
it renames. The same seeds then gave no timeout.

### Left open by it

1. **The soak fails on etcd.** Both ran for 30 minutes at 3238201, with 300 k packets/s.

   | Store, transport, seed | Events | Wrong or lost | Timeouts | Refusals | Worst delay |
   |---|---|---|---|---|---|
   | SQLite, shared memory, 67320773 | 2,187 | 0 | 0 | 0 | 342 ms |
   | etcd, UDP, 409964441 | 1,689 | 0 | 38,910 | 10,556 | 1,096 ms |

   All sampled failures fall in one second. Two etcd members and a service card had crashed within 0.3 s,
   and the failover took 1.1 s and a new leader, against a `max_hold_ms` of 1,000. The soak counts an etcd
   member as recovered once its process runs, so the store had probably lost its quorum; etcd's logs do not
   confirm it. Neither remedy is built: waiting for etcd's health after a restart, and giving etcd on one
   host the 2 s that `--controller-peers` adds to `max_hold_ms`.
2. **Rebalancing can exceed 50 ms.** These runs have no fault, and 1 M open connections.

   | Cluster and packets/s | Worst delay of each run, ms | Between events, ms |
   |---|---|---|
   | 3 + 1 cards, 10 M, before 086854f | 37, 38, 64, 77, 86, 95, 146 | Under 5 |
   | The same at a15a3ef | 25, 39, 57, 59, 81, 91, 118 | Under 5 |
   | 4 + 2 cards, so more processes than cores, 10 M | 103 | 16 |
   | Several machines, 1 M | 74, 213 | 37, 99 |

   The worst event is mostly a restart, which leaves as few as two service cards. Three runs also refused
   connections. A suspected regression between the two commits was wrong: alternating runs show none. Closed
   loops on one machine stay under 50 ms, so the likely cause is a queue that grows while copying takes a
   card's time. That is not proven.
3. **After a failover, a card can exceed the mean by more than 15%.** Its `expired_record_count` stands
   still for one timeout, because of the restarted timers. At peak load the excess was up to 19%, and 24% at
   100 k connections/s. In floods, where cards also refuse unequally, it reached 59%, and 113% in a run
   that reweighted cards to 0.1. Without failovers it was at most 6%. Every addition moved 0.94 to 1.04 of
   its share. Replicating the last activity coarsely would remove the cause, at a cost on the packet path.
   Since fixed: see [idle-timers.md](idle-timers.md).
4. **Failovers that recur faster than a flood's timeout still fill the quota.** A UDP flood with a failover
   every 3 s refused 32,661 legitimate connections, against 114,201 without the exemption. The 1,170
   refusals of the last flood run are not explained. Since fixed: see [idle-timers.md](idle-timers.md), and
   [fair-admission.md](fair-admission.md) for a defect that may explain those refusals.

### Where the audit was wrong

- It reported 2,695 records without a cause in a few-sources flood. That flood reuses tuples, and the
  history samples by connection index. An unsampled run reports none.
- The recorder restored the weight of a card that it had removed.
- It does not know of faults on other machines, so it blamed their delays on rebalancing. The event
  `reweight+idle` rebalances without that check.
