# Three failures in the last checks

None was analysed as such, and the mechanisms of all three have been replaced since. The same soak passed on 090328b2, with 1,339 events in 30 minutes on eight CPUs.

| Found by | Symptom | Remark |
|---|---|---|
| `bench/run.py soak --hosts 3 --store etcd --transport udp --rate 100k` at 7d5ab2c | `unanswered_packet_count=15` in 30 minutes. The sampled one was a UDP payload that got `timeout unavailable` after 533 ms | The soak passed at 0ae1b88, before the result log, so this may be a regression of rule 18's `timeout`. Other tests ran on the machine's other cores |
| An independent record of clients' requests under cuts and moves, at e46b182 | One later fragment with a reused identifier got `drop unknown`, although its first was accepted | It resembles the reused identifier's stall that cfee6f3 fixed |
| The reproducer of [the memory after a change of the mix](../launcher/memory-check-too-low.md), at e46b182 | 97 resident bytes per record, against a bound of 91 | It had passed once before |
