# A re-sent deletion timed out, although the checker saw no refusal

Open. `simulator --embedded --seed 670094588` fails on 05fb7e7d, as the only one of 50,000 seeds of nearly that code. No verdict is wrong.

A replica pauses, and the repair makes the clients send their pending packets again. One is a deletion that found no record, between the writes of another ingress.
The next write of its own ingress has `follows_refusal`, so rule 18 uses only the record that this write found. The deletion would have changed that record, and gets `timeout`.

The guarantees permit this shortly after any packet was refused or late. But `RefusalMonitor` saw no such reply in that time, so either the flag was set needlessly or the monitor missed its cause.
A guess: an embedded card noted a late batch during a cut that ended 280 ms earlier, which no message shows. No trace confirms that.

Two more seeds time out a re-sent packet on 49b41d30, among 100,000. Neither is analysed.

- `--seed 710522943`: a TCP data segment.
- `--domains --seed 710310459`: a SYN, while the leader's host is cut from both other card hosts for 70 ms but still reaches the witness. The leader failed over their three cards.
