# Four stalls that were never explained

Open.

**Found by** benchmarks and soak runs.

| Symptom | Attempt | Test |
|---|---|---|
| [A simulated removal on loaded links did not end in 60 s](../../decisions/background-scheduler.md#ablations) | That run scaled the network pacer, which the simulator does not. Without that, a removal at 70% of six 1.6 Gbit/s links ends, but after 17 to 18 s in 4 of 4 seeds, against a limit of 5 s. The probable cause is the pacer, which falls to its minimum rate while links queue | `removal_on_loaded_links_takes_at_most_5_s` is expected to fail |
| [`up` did not finish with 1,000 cards and 10,000 rules](../../decisions/monitoring.md#what-went-wrong) | Explained at a smaller size. A new card compiles the policy on its polling thread, 0.1 to 0.2 s, and all do so together. 250 cards on two busy cores with `heartbeat_timeout_ms=4000` had 120 log lines about suspicions and served after 39 s; with the example policy, none and 5 s. `up` has since come to choose 200 ms per card of a core, and 250 cards on four busy cores then served after 19 s without a suspicion. The full size was not run | None |
| [An embedded fill times out up to 274 packets](../../decisions/figures-of-0.2.0.md) | Not run. It needs over 50 GiB that the host has yet to back | None |
| The soak has no recorded pass on etcd | It has [passed since](../../decisions/fault-tests.md#the-soak-on-three-hosts-with-etcd) | None |
