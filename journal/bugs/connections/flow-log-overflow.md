# A flush overflowed the flow log of a healthy exporter

## Problem

A flush, a purge or the sweep after a policy load ends connections as fast as the cards can, and the buffer holds about a fifth of the capacity.
`test_slow_exporter_gets_every_record` has 300,000 connections on four cards, a buffer of 6,000 KiB, and an output that takes at most 50,000 records a second.

| Records lost, one run each | Before | After |
|---|---|---|
| `conntrack -F` | 127,688 | 0 |
| `conntrack -D --address-file` | 102,582 | 0 |
| `policy load` | 23,193 | 0 |

The loss needs an exporter that is slower than the deletions. With 3 M connections, the default buffer and JSON to a local file, a busy machine lost nothing before or after.
That flush took 5.8, 8.1 and 6.0 s before, and 6.8, 4.7 and 7.2 s after, in alternating runs.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A buffer for the whole table | Five times the memory |
| Refuse or hold `kDeleteRecord` | A branch on the packet path, and it does not cover the policy sweep |
| The command polls `export list` | It needs a controller, the statistics are a heartbeat old, and it does not cover the sweep either |
| **The passes that find the records wait** | `FlowLogServer::should_delay_deletions()` decides for the table scan, the address scan and the policy sweep. No packet calls it |

## Decision

A pass waits while a third of a running exporter's buffer is used. Interim records fill at most a quarter, so they cannot stop a pass. The other owners' records can double the use,
and the last third holds the deletions in flight: up to 1 MiB of an address scan's replies for each card, and the batch that the reader is deleting.

- The wait ends after 3 s without an acknowledged record, and after 15 s above the threshold. An exporter that is slower than the traffic would otherwise make a scan fail after 30 s.
- A purge that has found at most 1,024 records on a card does not wait, because an address assignment waits for it.
- The sweep does not wait while a policy is staged. That policy is activated only after the sweep, so its verdicts would wait for the exporter.
- The expiry sweep does not wait. It also replicates idle records, and the history of timeouts relies on the duration of its pass.

The last two can still overflow the buffer. That is read from the code, and listed in the known issues.
