# Failovers at 70% of the peak

The method is that of [opening-timeouts.md](opening-timeouts.md). Figures of real processes are single runs.

## The successor's first 100 ms

An embedded crash at 125 M packets/s delayed packets by 39 and 42 ms. Its repair arrived within 8 ms, but the busiest successor's queue then grew for 80 ms more, to 22 ms. A first packet passes such a queue twice, for its key or for its write.
The card had 30% to spare, and this much more work:

| Work | Share of its core | Change |
|---|---|---|
| The packets of promoted partitions took the general path until the sweep had passed, at about 580 ns in place of 54 | 25% at first | The steady path's visitor applies rule 9 to the one record, and then answers it |
| The sweep | 14% for 100 ms | It is no longer urgent, so it is guaranteed 3% in place of 20% |
| The failed card's packets, of which a new ring gave one card up to twice the mean | 7% | A new ring evens out how often each card follows each other one |
| Backfills, sent and stored | Up to 10% | None: two copies within 2 s need them |

A faster or a slower sweep alone gains nothing. By calculation, shares of 5, 14 and 100% all leave a backlog of 12 to 14 ms.

The visitor runs only for records that the vector filter has not answered, so the steady path has no new work.

| Cards of a new ring, on one host | 4 | 8 | 16 | 21 | 48 | 200 |
|---|---|---|---|---|---|---|
| Busiest card above the mean after a failure, before | 3.1% | 3.9% | 5.5% | 4.2% | 8.5% | 7.5% |
| After | 0.8% | 1.2% | 2.5% | 1.4% | 4.6% | 7.8% |

Planning a new ring takes up to 25 ms longer. Later additions and removals do not keep that evenness.

## Survivors without spare time

Both simulated cases of [bug-failover-exceeds-delay-limit.md](bug-failover-exceeds-delay-limit.md) remain.

- **One of four cards pauses.** The survivors are at 93%, and the repair's guaranteed shares take the rest. The failover's own 42 ms therefore never drain, and grow to 62 ms in a second. Less copying would miss the 2 s for two copies, which this case already does.
- **A slow card of twelve at 75%.** Until its failover, it fills the clients' windows, and the cluster falls 290 ms behind. The survivors then carry 93% of the old peak, evenly and without background work, so that takes 1.6 s to drain. Only an earlier failover shortens it.
