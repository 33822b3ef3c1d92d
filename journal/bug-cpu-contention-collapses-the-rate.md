# CPU contention costs far more than its share (open)

**Found by** a flood on the full chassis, whose rate fell from 100 M to 6 M packets/s in one of three runs. One busy loop on each core gave 3 M packets/s and 6.8 M timeouts. The full chassis has not been run since.

**How it shows in the simulator.** Every member runs half of the time, in slices of up to 20 ms, with a suspicion timeout of 10 ms. At a tenth of the peak, the rate falls to 1 or 2% of the peak, and 9,000 to 16,000 saved packets fail in 3 s.

**One cause.** A client abandons an interface card that is silent for one suspicion timeout, fences the session, and sends its packets to another card. If all cards stall in turn, a session ends sooner than a round trip, so the cards work on attempts that nobody awaits. Stalls of only the service cards, or only the interface cards, fail nothing.

**Wrong guess:** leases that expire between time slices. A lease of 200 ms changed nothing.

**Test.** `half_of_each_cpu_gives_a_quarter_of_the_peak_rate` is expected to fail.
