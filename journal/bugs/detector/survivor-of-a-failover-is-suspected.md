# A healthy card was suspected just after a host or site failed

**Found by** the power loss of a site on a machine with three runnable threads per core, in 1 of 8 runs. 956 packets failed.

**Reproduction.** That test ran on one CPU of a busy machine, with a log of every duty cycle over 40 ms. With its own timeout of 400 ms it passed 4 of 4 runs. With 75 ms, 1 of 4 runs
suspected a healthy card, when the site's cards rejoined.

| Cycle of a service card | CPU time | Page faults | Elapsed |
|---|---|---|---|
| The longest recurring one, presumably a failover's entry | 12 to 13 ms | 3,540 | 96 to 113 ms |
| The longest of the card that was suspected | 47 ms | 2,839 | 481 ms, with 169 preemptions |
| Without work | 0 to 1 ms | 0 | Up to 292 ms |

**Cause.** The guess of one long cycle was half right. An entry is applied in one cycle, but that is short unless the card lacks CPU time. Waits for a CPU without any work were nearly as long.
The leader allowed for such waits only on its own host, where it sees the process. That was so in 0.3.0 too, so the rule is no regression. The cost of an entry in 0.3.0 was not measured.

**Fix.** Cards of other hosts get the [stall allowance](../../decisions/detector-redesign.md). A failover makes all survivors busy at once, before any heartbeat can show it. So the hosts that answered at
that time get the whole allowance, for `heartbeat_timeout_ms` or until the repair ends. A host that did not answer gets none, or the remaining cards of a crashed host would go late.

**Rejected.** The same allowance after every change of the members would cover the rejoin too, but would delay the failover of a single fault during any rebalance.
Applying an entry over several cycles needs packets to wait for a partly applied ring.

**Tests.** `survivor_that_is_slow_to_apply_the_failover_is_not_suspected` fails without the survivors' allowance.
