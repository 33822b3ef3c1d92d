# Why the chassis suspected healthy cards

## Problem

With default settings, 48 + 12 cards on an otherwise idle 32-core guest could not open 150 M
connections cleanly: 359-415 wrong suspicions per run at `baseline`, then timeouts. No verdict was wrong.

## Causes, in the order found

Suspicions are for one run each of opening 150 M connections, with other jobs on four of the cores.

| Change | Suspicions |
|---|---|
| Timeouts grow after a wrong suspicion (`fault-tests.md`); memory is faulted in early | 253 |
| A card that `/proc` shows runnable gets up to `max_hold` / 4 to answer a probe; a card whose acknowledgements are late is asked for a lease before it is reported | 190, of which unanswered probes fell from 43 to 3 |
| A report is stale after 3/4 of a timeout, not 5/4 | 41 |
| Load shifting off, and no other jobs | 0 |

- **Page faults stall whole cores.** The host backs a fresh huge page in about 8 ms, 4 s per GiB, and a
  chassis touches 60 GiB. Background threads were 30-43% of the service cores while tables filled, and
  took a core for up to 57 ms at once. A card now faults in all the memory that its capacity needs by
  the time half of it is used, so the stalls end with the filling. Nice 8 for those threads starved them
  where every core spins, and new connections then waited over a second; nice 3 is kept.
- **Two stalls looked like one cut link.** A card answered a probe between two stalls, the second round
  of reports arrived 25 ms later, within the 31 ms staleness window, and the controller concluded
  "answers probes, but its links are overdue".
- **The load-aware ring chased noise.** Identical spinning loops ran at 12 to 20 G instructions/s on
  different virtual CPUs, and page faults halve a card's speed for seconds. The controller committed
  116-772 entries per run, the fullest card reached 6.8% above the mean, and one run fell to 52 M packets/s.
  It now ignores intervals in which tables fill, and `up` turns it off when service cards share cores.
- **No spare core.** With 16 + 12 + 4 cores all spinning, the controller and the page faults could
  only take time from cards. The default is now 16 + 6 + 6, with 4 spare.

## Wrong guesses

- "`sched_yield` starves the third card on a core": 5,586 gaps over 4 ms in 4 s. That is what sampling
  three cards at 2 kHz gives by chance. The 400 us time slice that it prompted is kept, but its effect
  (72 and 129 M packets/s, against 70 and 110 without) is unproven.
- "A card lacks a log entry and sleeps": the sleeping cards had already been suspected.
