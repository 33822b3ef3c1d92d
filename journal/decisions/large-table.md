# Half a billion records on one machine

## The run

One run of 8c10220f's code on an otherwise idle AMD guest with 32 cores and 128 GiB:
`bench/run.py time-breakdown --service-cards 21 --embedded 9 --connections 465M --capacity 520M --warm-up 6 --duration 6`, with `unconfirmed_quota_percent=100`.
The load opens 2 M connections a second, so the records that await a timeout bring the table to about 500 M (an estimate). The machine's available memory fell by 91 GB.

| Phase | Took, s | Items, M | 50%, 90%, last card, s | M packets/s | Worst delay, ms | Service cards: % computing, links, CPU wait |
|---|---|---|---|---|---|---|
| Open | 68.9 | 465 | 68.3, 68.3, 68.3 | | | 64, 15, 19 |
| Steady load | 6 | | All at once | 88 | 141 | 86, 13, 0 |
| Add a card | 51.0 | 114 copies | 45.9, 50.6, 51.0 | 60 | 746 | 82, 15, 1 |
| Crash | 5.4 | 47.5 copies | 2.6, 4.0, 5.6 | 45 | 162 | 84, 14, 0 |
| Probe | 7.3 | | All at once | | | 79, 19, 0 |

No verdict was wrong and no connection was lost, but **4,532 packets timed out, so the run does not count.** The report does not say in which phase.

## What it leaves

- The peak is about half of the 163 to 200 M that the same layout carried with 150 M connections on another guest. The target is 80%.
- The addition copied 2.5 times the new card's share of 45 M. Load shifts during the closed loop are the first guess; none was traced.
- The addition's worst delay is 15 times the bound of 50 ms. The load was the peak, not 70% of it, and the added card had no core of its own.
- Not timed at this size: expiry, a policy load, a listing and a purge.
