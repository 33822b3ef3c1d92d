# Healthy cards are suspected with several runnable processes per CPU

Fixed by the stall allowance of [detector-redesign.md](../../decisions/detector-redesign.md). The test now passes.

**Found by** benchmarks on a machine with five runnable processes per CPU, which had 70 wrong suspicions.

**How it shows.** In the simulation, every member of three hosts gets a fifth of a CPU, with waits of up to 600 ms. One to three healthy cards were suspected within 3 s in 4 of 4 runs. On one host, none was.

**Cause.** The leader sees only the processes of its own host as runnable. A card of another host gets no [extra time](starved-cards-are-suspected.md) for its probe, and its wait looks like a pause.

**No fix was tried at first.** Each longer wait also delays the failover of a card that has stopped. At such waits most packets time out without any suspicion, [for another reason](cpu-contention-collapses-the-rate.md).

**Test.** `cards_that_get_a_fifth_of_a_cpu_are_not_suspected` passes.
