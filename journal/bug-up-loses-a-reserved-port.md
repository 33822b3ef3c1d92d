# A controller found its reserved port in use

Open. In one of about 1,850 cluster tests, `up` failed because a controller could not bind the UDP port that the launcher had locked and found free. Sixteen other tests ran at that time. No other cluster logged a nearby port.

A guess: another launcher's `choose_first_port()` binds 96 ports for a moment each, without their locks. A unit test that raced 2,000 such choices against probes of 500 locked ports saw no collision in three runs,
so it confirmed nothing. Taking the locks made that test four times slower, and was not kept. A test's guard socket, which takes no lock either, is another candidate.
