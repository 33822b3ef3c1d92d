# A brief, uneven cut of one host failed over the healthy ones

**Found by** an independent fault test on three service hosts and a client's host.

**How it showed.** The leader's host lost its outbound packets for 280 ms, and the cut ended 110 ms earlier towards one peer. The leader suspected all four healthy service cards,
and moved both copies of two thirds of the partitions to its own host. A power loss there then lost connections. Without the power loss, the second failover gave UDP packets `timeout`.
Cuts that ended for all peers at once did no harm.

**Cause.** The leader counted as isolated only while *no* other host answered, and it started to ask only at the first report, 150 ms into the cut. One answer ended the doubt, and
the probes that had been lost in the cut then confirmed the reports of the leader's own cards.

## The sweep

The tester's cuts fit the timeouts of that day, so the simulator now sweeps them: 3 directions, 11 lengths from 75 to 1,200 ms, start skews up to 110 ms and end skews up to 300 ms per peer,
at 30 or 2,000 packets a second. That is 660 cuts for each layout, with `suspicion_timeout_ms=150`. Cells count the cuts after which a card of a healthy host was suspected, with one and with three controllers.

| Version | 3 hosts, the leader's | 3 hosts, another | 6 hosts, the leader's | 6 hosts, another |
|---|---|---|---|---|
| 0.3.0 | 173, 156 | 16, 10 | 258, 225 | 14, 15 |
| Continuous probes; only the leader's own isolation voids evidence | 0, 1 | 6, 8 | 0, 4 | 18, 14 |
| **Any host's isolation voids its evidence** | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The guess that only the leader's host matters was wrong. The second row's traces showed three more ways:

- A host that only cannot receive still reports backlogs. A healthy, idle card then "decided 0% of the packets that a healthy card does". That needed no skew at all.
- When the cut ends, its last part looks like a failed link between two hosts, and the vertex cover took the healthy end.
- A controller that has just taken over from the cut-off leader has no history, and did the same.

A further sweep at 60,000 packets a second, with end skews of 400 ms, failed 2 of 160 cuts: reports from inside the recovery time confirmed a link once that time had passed.
The rule now uses the time of the report.

## The rule

**The waits of a suspected card, or of a host that was just cut off, are no evidence against other hosts.** `HostIsolationMonitor` probes one member of each other host every quarter of
`suspicion_timeout_ms`. A host that misses a round was cut off. If a third of them miss it, and at least two, the leader's host was. That holds for half of `heartbeat_timeout_ms`,
which covers the reported wait and the links' longest retransmission interval. A new leader assumes it of every other host. Meanwhile:

- The host's backlog reports about other hosts are ignored, and its failed links wait.
- If it is the leader's host, an unanswered probe counts only with a witness: a card of another host that reports the same card, and answers probes itself.

Missing heartbeats are exempt, so no failover waits longer than `heartbeat_timeout_ms`. The rule replaces the delay that grew with the length of the isolation, the monitor's own exception for drained
hosts, and the longer probe for the report of a suspected card. It also covers an idle leader that has most cards and cannot send, which used to suspect both other hosts.

## Options

| Option | Judgement |
|---|---|
| Probe the other hosts only after a report, and wait a whole timeout if two are silent (the tester's suggestion) | By reasoning, it misses a peer whose cut has ended before the first report. A skew of a tenth of the timeout around the probe's deadline then still fails over the other peer |
| Always wait longer when only the leader's host reports a card | It slows every host failover under light traffic by a timeout |
| Ask a third host to probe the card, as SWIM does | No delay, but a new message, and deadlines that depend on the helper's own recovery. Not built |
| Void all reports while two hosts are silent | Two hosts that crash together would wait for their heartbeats, and among hundreds of hosts two are always late. Hence the witness, and the third |
| **Probe all the time** | Costs 27 probes a second for each host at 150 ms, and none on one host. The packet path is unchanged |

The failover of one crashed host, of two, and of one just after a cut of the leader stays within 236 ms in the simulator, the same bound as before (`HostCrashTest`).

## Limits

- A cut that affects one peer alone for about a timeout before it spreads, or for half a second after the rest, is a cut between two hosts. Either can go, as before.
- The cut-off leader's own cards can still be failed over as slow, as those of any other host are after such a cut. Ignoring the reports *about* that host too would keep a starved
  leader's host in service, because it misses rounds all the time.
- The failure of a card within half a second of the leader's isolation waits for that time to end, if only the leader's host reports it.

An interface card also reports itself as backlogged while its packets wait for suspected cards. With two of four hosts crashed, at 300 to 50,000 packets a second, that failed over no card, so it is unchanged.

**Soak.** The etcd soak on three hosts, whose host cuts end unevenly, had 15 timeouts in 30 minutes before. With this rule alone it passed 22 minutes and 1,152 events, scaled to six CPUs of a shared machine.
That is one run of a rare failure, so it does not prove the cause.

**Tests.** `UnevenCutTest` has 120 of these cuts for each layout, and the random single-fault profile has brief uneven cuts. `test_uneven_cut.py` failed on 0.3.0 in both directions.
