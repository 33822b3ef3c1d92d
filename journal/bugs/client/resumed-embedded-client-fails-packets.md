# A resumed embedded client failed a tenth of its backlog

Open. `test_paused_client_blocks_no_command_and_a_killed_one_is_removed[udp]` failed once on 4565e9b6, at a load average of about 160 on 32 CPUs.
The client had been stopped for 14 s, during which every card was restarted and its membership ended. It rejoined 0.4 s after its removal. Of its 28,000 overdue packets, 2,935 were then
`refused` as `unavailable`, and 29 timed out. No verdict was wrong, and no card was suspected.

Six runs of that commit and six of 8ba53fc8 passed at a load average of 130, with pauses of about 7 s. The cause is unknown. Candidates are a stall of a second, and the changes for clients that poll rarely (226af085).

`test_flood_stages_divide_the_measurement` failed once on df420dc4, beside compilers, simulators and the deletion of two build trees. With 5,000 packets a second and no fault, the median latency was 470 ms, and 1,380 packets timed out.
The generator also fell behind its schedule, and no card was suspected. Whether the whole machine stalled is unknown.

**A later failure of the same test** had one `refused` packet after a pause of 16 s, with round trips of 370 ms before it. A packet that is pending at the pause waits for longer than `max_hold_ms`, so it may fail
(rules 6 and 18). With packets forced to be pending, 1 of 16 runs timed out one of them, and none failed another packet. The failed run kept no history, so this cause is inferred.
The test assumed that no such packet fails. It now has two cases. With default settings, only a packet that was pending during the pause may fail. With a `max_hold_ms` above the pause, none may.
The failure of a tenth of the backlog is not explained by this, and would still fail the case `beyond_hold`.
