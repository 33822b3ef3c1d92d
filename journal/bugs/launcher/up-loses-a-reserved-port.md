# A controller found its reserved port in use

In one of about 1,850 cluster tests, `up` failed because a controller could not bind the UDP port that the launcher had locked and found free. Sixteen other tests ran at that time. No other cluster logged a nearby port.

A guess: another launcher's `choose_first_port()` binds 96 ports for a moment each, without their locks. A unit test that raced 2,000 such choices against probes of 500 locked ports saw no collision in three runs,
so it confirmed nothing. Taking the locks made that test four times slower, and was not kept.

The other candidate is the tests' guard socket, which binds the port 24 below its own cluster's first. It took no lock, and with etcd a launcher holds its locked ports unbound for seconds.
Nine such ports, four concurrent starts and 20,000 first ports give about one collision in 500 starts with etcd. A probe's port is bound for microseconds, which is orders of magnitude less likely.
The guard now takes the launcher's lock, and is omitted if that fails. This cause is computed, not confirmed by the failed run's logs.
