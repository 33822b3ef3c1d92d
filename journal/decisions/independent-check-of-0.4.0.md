# Independent check of 0.4.0

The check found no loss of confirmed data and no wrong verdict. Its author wrote none of the product, and its checker shares no code with it. The figures are of commit 2fccd255.

## Method

Hosts are network namespaces on one machine, with 2 to 4 CPUs per cluster. Six clients (standalone, local and embedded) send scripted TCP, UDP, SCTP, ICMP and fragments over IPv4 and IPv6, about 60,000 packets a second, and record each result. Limits and an exporter with a standby are always on. The checker replays each connection against a model, in which a refusal has no effect and a timeout may have one.

Ten scenarios cover three hosts (etcd or SQLite, relays or direct links), three racks, two sites with a witness, floods, a full table, overlapping faults, planned changes and a full stop.

| Target | Faults |
|---|---|
| Service and interface cards | 106 crashes, pauses and blocked ports |
| Hosts | 26 crashes (7 returned with an empty disk, 13 with an old one), 3 pauses, 31 cuts |
| Failure domains | 13 crashes (5 empty, 7 old), 4 pauses, 13 cuts |
| Relays, leader, etcd, exporter, clients | 18 crashes and pauses |

Thirteen of the cuts were bursts of three, each 50 to 850 ms long, in which every direction of every link returned at its own time. After 37 events, the next began while partitions still moved.

## Promises

The record has 86 M packets of 5.6 M connections. A generator checked 68 M more.

| Promise | Check and result |
|---|---|
| A saved connection survives one failure, has one record and keeps its verdict | 82 M verdicts and 3.7 M listed records match the model. It leaves 0.3% of the verdicts open |
| No admission without a saved record; refusals have no effect | 962,000 refusals. A full table refused only packets that open a connection |
| Expiry is never early, and late only as documented | 534,000 packets in a record's last 700 ms; 814,000 after its end |
| One result per packet; order on one ingress; wrong RSTs end nothing; fragments share a verdict | Part of the model; 6.0 M RSTs, 3.8 M fragments |
| An added card leaves at most 15% imbalance | Held after each finished rebalance outside floods |
| Failure domains separate the copies | Held after each event, also for domains assigned under load |
| Policy changes, deletions and purges end exactly their connections | 52,000 ended connections; 60 confirmed purges, with tuples reopened at once |
| Source validation | 1.7 M spoofed packets: none passed or had an effect |
| `ct count over 500` | No denial below the limit. At most 514 without a fault, and 688 in one |
| A rate of 200 a second, burst 400 | No denial below the rate. At most 2,381 in 10 s without a fault, and 3,299 in one |
| SYN challenges | 15,000, none with an effect. All 6,903 right cookies were admitted, and 35 of 2,197 wrong ones, probably as a flood ended |
| The flow log loses nothing | 6.5 M `end` records match the model's count for each tuple. Duplicates followed only faults. Exported plus `LOST` records equal the ended connections |
| Settings, capacity and token revocations survive old and empty disks | Read back after the events and after a full stop |
| Key rotation fails no saved packet, and retires the old token | 6 rotations, 5 of them with a fault |

Not checked: the bridge, IPFIX and syslog, the spacing of interim records, upgrades, the old key on links and at etcd, crashes of both copies, throughput, and real networks. Accounting does not exist. The 50 ms bound needs spare CPUs, and is not asserted: planned changes on 4 CPUs delayed packets by up to 130 ms.

## Doctored records

The checker named the expected violation in all 29: 15 changed packet results, 7 false deletions, timeouts or listings, 2 unenforced limits, and 5 changed flow logs.

## Documented exceptions that occurred

Earlier runs, partly of commit e891f12c, bring the total to 260 M packets.

- Saved packets failed outside the fault only on starved CPUs or with overlapping faults. On 2 CPUs, floods did that in three events. On 4, a healthy card was suspected during another host's pause, and 3 packets timed out. With two clusters on 6 CPUs, two site faults failed about 50 packets, and one rebalance took over 40 s; alone, 15 such faults failed none.
- During host faults, some datagrams that were spread over several hosts' clients timed out.
- Overlapping failovers gave up to 116 connections of a run a second `end` record.
- In faults, the count reached 822 and the rate 3,806, which exceeds the known issue's 23% and 44%.
- Two concurrent rotations with opposite `--encrypt-links` flags repeat each other's work until one times out. No packet failed.

The model was corrected where it contradicted the manual: the expiry's grace period, orphan fragments, RSTs after a failover, refused reuse of a closed tuple, and times that a failover advances.

## Repetitions after later fixes

The same ten scenarios ran with new seeds on 20 CPUs, beside simulator runs at idle priority. Each found no loss and no wrong verdict, and caught all 29 doctored records.

| Commit | Recorded packets | Highest count and rate in a fault | Saved packets that failed outside a single fault |
|---|---|---|---|
| 49b41d30 | 89 M | 629; 3,528 | None |
| 1fb01039 | 88 M | 875; 3,601 | Over 660, while a host was capped at 20 Mbit/s |
| 4f2e0957, the last change of the product | 89 M | 691; 3,939 | 13, when a site lost power during a policy load |

Neither failure was traced.

## A second check

Another independent test covered the bridge (46 events, 900,000 datagrams), IPFIX and syslog (102,000 flows each), and the old key after a rotation, on 072c806e and two neighboring commits.
It found [one bug](../bugs/launcher/copied-key-leaves-the-old-authority.md), which is fixed. Pausing all processes of the bridge's own host for `max_hold_ms` timed out 147 datagrams.
