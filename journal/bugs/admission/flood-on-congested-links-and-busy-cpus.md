# A flood on congested links and busy CPUs fails saved packets

Open.

**Found by** a test of [the response to a congesting flood](flood-delays-writes-of-saved-connections.md) on a busy machine.

**How it shows.** In the simulation, every member gets half of a CPU, with waits of up to 100 ms, and no packet fails. A flood that congests the links then fails 3 to 65 saved packets in 4 s, and got a healthy card suspected in 2 of 3 runs. The same flood fails none with waits of up to 20 ms.

**Likely cause,** not traced. `StreamBacklog` needs a queue that stands at each acknowledgement for 50 ms, and a stall hides that. Until it reacts, a write waits behind the flood's creations, in addition to the stalls of each process on its way.

**Failed attempt.** [A window per replica](../../decisions/replica-window.md), which needs no detection, still failed 1 or 2 packets in most seeds, and refused connections on a healthy cluster.

**Test.** `flood_on_congested_links_and_busy_cpus_fails_no_saved_packet` is expected to fail.
