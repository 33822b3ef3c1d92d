# A bridge test raced with its iperf3 server

**Found by** a run of the whole test suite: `test_subscriber_reaches_server` failed once, with no totals in the second iperf3 report, within milliseconds of the first. It then passed 120 times.

**Cause.** Both clients used one server, which refuses a client until it has cleaned up after the previous one. Without Flowring, on crowded CPUs, 4 of 25 consecutive clients got "the server is busy".
The failed run's own message was not kept, so this is its probable cause.

**Fix.** Each client has its own server. No assertion, limit or workload changed.
