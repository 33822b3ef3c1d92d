# What floods, limits, the flow log and faster failovers cost at full size

The candidate is df420dc4, which has those changes, and the start is 8ba53fc8, which has none.

Idle 32-core AMD EPYC guest, alternating, 3 repeats, no warm-up round. The host wait is the total time, in seconds, for which the guest's CPUs waited for the host's. Both built with `scripts/build.sh`; both driven by the candidate's `bench/run.py --build-directory BUILD`.

## Throughput at full size

    bench/run.py T14 --service-cards 21 --embedded 9 --warm-up 5 --duration 5
    bench/run.py T2 --warm-up 4 --duration 5 --generate-arguments=--connection-rate=2M

Unscaled: 150 M connections opened (168-170 M at the end), 1.980 M saved connections a second in every run. No wrong or missing verdict, lost connection or refused saved packet in any run.

| Order | Commit | host wait | T14 M packets/s | T14 saved p50, p99, max (ms) | T2 M packets/s | T2 saved p50, p99, max (ms) |
|---|---|---|---|---|---|---|
| 1 | start | 2.55 | 210.07 INVALID: 4,849 timeouts, 11,798 refused connections | 0.31, 0.94, 25.5 | 131.49 | 0.84, 2.75, 7.4 |
| 2 | candidate | 0.23 | 226.51 | 0.29, 1.33, 27.9 | 116.41 | 0.84, 2.82, 10.7 |
| 3 | start | 0.21 | 225.46 | 0.31, 1.15, 17.2 | 132.84 | 0.84, 2.75, 7.6 |
| 4 | candidate | 0.41 | 217.35 | 0.29, 0.49, 4.1 | 142.62 | 0.80, 2.85, 7.8 |
| 5 | start | 0.29 | 204.25 INVALID: 113 timeouts | 0.31, 4.92, 33.6 | 124.99 | 0.83, 2.82, 10.3 |
| 6 | candidate | 0.53 | 195.75 | 0.31, 1.33, 29.8 | 117.69 | 0.83, 2.79, 8.4 |

- All six candidate measurements are valid: nothing refused or timed out. The first run was also the guest's first use of its memory.
- T14: median 217.4 against 225.5 (the only valid start run; 0.96), or against 210.1 with the invalid ones (1.03). No measurable change.
- T2: median 117.7 against 131.5 (0.90), below the start's range (125-133); but the candidate also has the fastest run (116-143), and the means are 125.6 and 129.8 (0.97). Three runs neither show nor exclude a cost of 10%.

## Failovers and the exporter, on another guest

    bench/run.py T14 --service-cards 21 --embedded 9 --warm-up 6 --duration 4     # once, candidate: peak about 217 M (only the 70% was kept)
    bench/run.py T7 --layout embedded --roles service --failures crash pause --events 3 --rate 152M --seed N     # N = 1, 2, 3, equal in each pair

Full size (150 M connections, 1.0 M new a second), the same fixed 152 M packets/s for both commits. The earlier runs had 125 and 131 M, so compare only within this table.
All six runs are valid: no wrong verdict, lost connection, refusal, timeout or wrong suspicion. Cells: each event's worst delay in ms (in brackets: within its first 0.1 s).

| Order | Commit | host wait | Undisturbed | Crash | Pause | Return | Two copies, s | Return, s |
|---|---|---|---|---|---|---|---|---|
| 1 | start | 31.21 (starved) | 41, 28, 7 | 86 (66), 83 (62), 138 (47) | 129 (50), 174 (67), 88 (51) | 13, 29, 75, 131, 87, 64 | 1.4-1.6 | 5.0-6.9 |
| 2 | candidate | 22.67 (starved) | 4, 78, 7 | 90 (36), 98 (64), 86 (54) | 163 (77), 45 (40), 96 (54) | 17, 47, 87, 16, 15, 84 | 1.4-1.6 | 3.5-3.9 |
| 3 | start | 1.82 | 7, 3, 3 | 60 (60), 81 (71), 73 (61) | 71 (71), 79 (66), 75 (66) | 7, 9, 9, 17, 7, 4 | 1.2-1.4 | 4.2-4.6 |
| 4 | candidate | 0.67 | 3, 1, 7 | 42 (42), 100 (76), 15 (15) | 38 (36), 148 (59), 68 (59) | 6, 3, 10, 36, 8, 3 | 1.1-1.7 | 3.5-3.9 |
| 5 | start | 0.10 | 2, 8, 2 | 44 (44), 82 (82), 88 (72) | 77 (65), 93 (77), 200 (83) | 4, 10, 42, 5, 11, 4 | 1.1-2.5 | 3.0-4.7 |
| 6 | candidate | 0.65 | 9, 1, 1 | 21 (21), 34 (34), 29 (29) | 42 (42), 26 (26), 34 (34) | 10, 5, 10, 4, 7, 5 | 1.1-1.3 | 2.8-4.0 |

The candidate's host wait also covers its two exporter measurements.

| Nine events each | start: median, worst | candidate: median, worst | Within the limit: start, candidate |
|---|---|---|---|
| Pause (limit 50 ms) | 88, 200 | 45, 163 | 0, 5 |
| Crash (limit 25 ms) | 82, 138 | 42, 100 | 0, 2 |

No sign of a regression: 8ba53fc8 has the same tail, and twice the median. T7 is still missed, also on a quiet host (148 and 100 ms in row 4). The tail's cause was not traced.

### IPFIX over TCP under live load (candidate only)

A temporary script, not in the repository, ran this on a new chassis for each measurement:

    flowring up --no-restart --service-cards=48 --interface-cards=12 --capacity=350000000 --set=flow_log_interim_ms=0
    flowring export --ipfix 127.0.0.1:PORT --tcp &      # only in "with"; one process, default buffers, no CPU affinity set
    flowring generate --json --connections=150M --packet-rate=max --connection-rate=2.7M --warm-up=21 --duration=10

2.7 M new connections a second give 2.0 M end records, because the QUIC quarter expires only after 120 s. The collector was a Python thread on the same guest, which read each message's header;
the record rate is the growth of the IPFIX sequence numbers over 9.2 s. Exporter and collector had no free core. `export list --json` ran every 3 s in both variants, and once at the end; loss is its `lost_record_count`.

| Pair (order) | host wait | M records/s | Lost | Buffered records | With, M packets/s (p99 ms) | Without | Share |
|---|---|---|---|---|---|---|---|
| 1 (with first) | 22.67 (starved) | 2.00 | 0 | 46-101 k | 61.37 (4.3) | 96.84 (3.0) | 63% |
| 2 (without first) | 0.67 | 2.00 | 0 | 53-119 k | 102.33 (3.2) | 122.83 (3.0) | 83% |
| 3 (with first) | 0.65 | 2.00 | 0 | 34-102 k | 106.33 (3.2) | 153.34 (2.9) | 69% |

All six are valid, each with 2.673 M saved connections a second. The backlog did not grow. The shares are noisy (the rate without an exporter ranges from 97 to 153 M), but every pair is slower with it.
This is 10 s, not a long run. The cost is not split among cards, exporter and collector.
