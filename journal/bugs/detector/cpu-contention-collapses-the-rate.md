# CPU contention costs far more than its share

**Found by** a flood on the full chassis, whose rate fell from 100 M to 6 M packets/s in one of three runs. One busy loop on each core gave 3 M packets/s and 6.8 M timeouts. The full chassis has not been run since.

**How it shows in the simulator.** Every member runs half of the time, in slices of up to 20 ms, with a suspicion timeout of 10 ms. At a tenth of the peak, the rate falls to 1 or 2% of the peak, and 9,000 to 16,000 saved packets fail in 3 s.

**The cause there.** A client abandons an interface card that is silent for one suspicion timeout, fences the session, and sends its packets to another card. If all cards stall in turn, a session ends sooner than a round trip, so the cards work on attempts that nobody awaits. Stalls of only the service cards, or only the interface cards, fail nothing. A lease of 200 ms changes nothing.

**On real processes** it repeats with 6 + 3 cards and the generator on four CPUs, 200,000 connections, `suspicion_timeout_ms=10` and `lease_duration_ms=20`. Undisturbed, they decide the offered 3 M packets/s. With three busy loops on each CPU, each in its own session, and 2 M packets/s offered for 6 s:

| Variant | M packets/s | Timeouts, thousands |
|---|---|---|
| Unchanged | 0.38, 0.23, 0.23 | 51, 10, 50 |
| The client's timeout doubles when an abandoned card answers (`experiments/client_backoff.patch`), alternating with the above | 0.07, 0.22, 0.09 | 0, 83, 26 |
| Cards sleep, and never yield | 0.08, 0.07, 0.05 | 152, 485, 524 |
| `suspicion_timeout_ms=200` | 0.28, 0.32 | 93, 80 |
| `lease_duration_ms=160` | 0.38, 0.35 | 0, 162 |
| Both settings | 0.43, 0.53 | 0, 55 |

No run had a wrong verdict or a lost connection. Other work shared the CPUs, so the runs vary widely.

**The first fix failed.** In the simulator the back-off restored the offered rate, with no failed packet in 8 of 8 seeds. On real processes it did not end the timeouts, and the rate was lower, so it was left out. Timeouts persist with a long suspicion timeout too, so real processes have another cause, which was not found. Yielding to the busy loops was a wrong guess.

## The fix

The back-off had missed two other timeouts that such stalls exceed. The simulated rate at 30% of the peak:

| Change | Fraction of the peak |
|---|---|
| The client waits twice as long as any card's recent stall, up to a quarter of `max_hold_ms`. The deadlines of its batches follow, or a stalled card would reject them | 0.146 |
| For comparison, also `suspicion_timeout_ms=400` | 0.162 |
| For comparison, `lease_duration_ms=125` instead | 0.299 |
| **Also, an owner asks a replica for leases of 125 ms after three late grants, each within 500 ms of the last** | Over 0.25 in 7 of 7 seeds |

A lease of 20 ms expired between time slices, and a held request costs five times a lookup. The existing extension needs every packet of four windows to be late, which a card with half of a CPU never has.
Counting expired leases instead of late grants would not work: under light traffic they expire all the time.

A failover waits for the extended lease, which at first had no bound but half of `max_stall_ms`. With `max_stall_ms=4000`, six stalls of 21 ms of a replica and then the isolation of the owner failed 1,332 saved packets in the simulator.
Capped at a quarter of `max_hold_ms`, none failed, and the longest wait was 246 to 255 ms in four seeds. The leader does not know a lease's duration, so it counts no backlog of a successor as slowness for the extended one: 125 ms by default, in place of 20.

On real processes, the setup above ran alternately on four CPUs that much other work shared too. Both versions have the new detector, but only the second allows for stalls on failed links.

| Version | Packets/s, thousands | Timeouts | Suspicions |
|---|---|---|---|
| Before | 29, 27, 11 | 72,886; 1,705; 44,654 | 5, 5, 2 |
| After | 81, 119, 119 | 0, 0, 0 | 0, 0, 0 |

That is still a small part of the offered 2 M packets/s. The share of a CPU that each process had was not measured.

**Cost.** If a card pauses while cards keep stalling, its packets move up to 250 ms later, and its replicas answer up to 105 ms later. The client adds a few instructions per tick, and an owner one comparison per grant. No packet has new work.

**Tests.** `half_of_each_cpu_fails_no_packet_at_a_tenth_of_the_peak_rate` and `half_of_each_cpu_gives_a_quarter_of_the_peak_rate` pass.

A quarter of `max_hold_ms` was still too long if `suspicion_timeout_ms` exceeds three quarters of it: 800 and 1,000 ms passed the check of the settings, although the timeout and the lease add up to 1,050 ms.
The extension is now also at most half of what the timeout leaves. A stricter check was the alternative, but it would reject settings that a released version has stored.
