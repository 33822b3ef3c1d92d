# Monitoring and packaging

Timings come from a 32-vCPU machine at a load average above 60, so they are only indications.

## Latency without a cost per packet

The packet path has about 100 ns per packet, so neither a clock read nor a histogram update per packet
fits. An interface card already keeps each packet's arrival time, and each handler gets the duty
cycle's time.

| Option | Decision |
|---|---|
| One unweighted sample per reply message | Not built. Messages grow under load, so slow packets would be under-counted. |
| One sample per reply message, weighted by its verdicts | Chosen. Deferred verdicts count when they arrive. In a 14 s run one card's histogram had a weight of 14,895,669 for 14,894,208 verdicts; a redirected packet counts twice. |
| The generator's log-linear histogram | Not used: 3,776 buckets per card in each report. 22 powers of two suffice for alerts. |

Replication lag follows one write per peer at a time, as TCP times one segment. The inlined lines of
`duration_histogram.h` are under 0.1% of the instructions of `packet_path_benchmark` (callgrind, setup
included). The hooks were not timed against a build without them.

## Rule hits

Every status poll used to carry each card's whole vector. With 1,000 cards and 10,000 rules that is
80 MB on the controller's polling thread, and the sum over cards falls when one leaves, which
Prometheus reads as a counter reset. Cards now send increments of the changed rules, at most once per
10 ms per member, and the controller keeps one total per rule. The cost: a lost report loses its hits.

`bench/admin_metrics.cpp`, with synthetic statistics:

| Work | Size | CPU time |
|---|---|---|
| One card's reply, no rule matched (polling thread) | 1.4 KB | 9 µs |
| 100 rules matched | 1.7 KB | 12 µs |
| All 10,000 matched | 31 KB | 67 µs |
| The text for 1,000 cards and 10,000 rules (HTTP thread) | 8.1 MB | 158 ms |

## What went wrong

- cpp-httplib prefers Brotli at its slowest quality. `curl --compressed` took 3.0 s for 1.5 MB of
  metrics, against 0.5 s without. Clients that offer Brotli now get no compression.
- A scrape of 1,000 real cards was not measured. With a 10,000-rule policy on the already overloaded
  machine, `up` never finished: cards missed heartbeats 5 s after the first log entry, and 3,795
  suspicions followed. The probable trigger is 1,000 simultaneous policy compilations on polling
  threads; this was not confirmed.
- A linear latency axis hid a p50 of 25 µs under one 250 ms spike. The axis is now logarithmic.

## Packaging

CPack builds the package from the install rules that `scripts/install.sh` also uses, in the existing
build directory; debhelper would have needed a second full build in CI. The package therefore does not
meet Debian's archive policy: lintian reports no changelog, no copyright file and no separate library
package.

Running the example daemon configs showed that every command needed the `host.json` that only `up` and
`join` write. Commands now read `controller.toml` in its absence.
