# `card add` over a narrow path fails over healthy cards

Open.

**Found by** an independent test of [the failover of a narrow path](../detector/narrow-path-is-not-failed-over.md), whose regression it is.

**How it shows.** One path of 4 Mbit/s carries the traffic of 2 + 2 + 2 service cards with 400,000 flows. `card add` behind it got a healthy host failed over in 4 of 9 runs, against 0 of 6 before that rule. No packet failed.

**Cause.** `NetworkCopyPacer` never goes below 15,600 records a second, about 7 Mbit/s, so that a copy ends on a network that is always congested. The copies fill the path, and writes wait behind them as if it were too narrow for the traffic.

**Failed attempts**, all on real processes:

- No failover of a path while a card of either host fills. The rule for a low rate then failed over healthy cards in 4 of 4 runs.
- Planned copies pause for the link's queueing delay once that exceeds 30 ms, down to a sixteenth of the minimum rate. Healthy cards were still failed over in 2 of 3 runs, against 3 of 3 without it.
- The sender of a planned backfill pauses in that way, alone or with the previous change: 6 of 6 runs. The rule for a low rate usually acted first.

In the simulator, [a window for copies](../../decisions/replica-window.md) did not help either.

**Test.** `addition_behind_a_narrow_path_fails_over_no_card` is expected to fail. The simulated path shows the pacer no queueing delay, like a policer.
