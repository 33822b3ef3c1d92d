# `down` skipped the move while no controller answered

**Found by.** Independent tests of the operator's tools and of the control plane.

**Symptom.** The controller stalled for 2 s while two hosts ran `down`. Both exited with 0, and 16 to 33% of
the connections were lost.

**Cause.** `list_drainable_ids` asked once, and took any error for a stopped cluster. `down` also held the
directory's lock during the move, so the supervisor could not restart a controller that the move needed.

**Fix.** `drain_local_cards` repeats the request. While it fails, the decision comes from the log, which
`NodeProber` fetches from the local cards, so it needs no controller. The host stops without a drain only if
the cluster ends with it, or if each other host alone has a complete copy of all its partitions. That
condition holds whichever hosts stop concurrently, so it needs no serialization. Otherwise `down` waits, and
fails after 15 s without a log entry. The lock is taken only for the stop, and the drain is repeated if a card
has started meanwhile.

**Tests.** `test_down_waits_for_a_stalled_controller`,
`test_down_fails_and_stops_nothing_if_the_move_stays_impossible` and
`test_supervisor_restarts_the_controller_during_down`. Two more keep what worked:
`test_hosts_stop_in_turn_after_the_only_controller` and
`test_down_stops_a_single_host_without_its_controller`.

**Cost.** `down` can exit with 1, for example once the only controller has stopped and three hosts remain. A
whole cluster then needs `down --no-wait`, as documented. A service manager still ends the processes after a
failed `down`.

**Rejected.** Retrying for 10 s and then warning only moves the loss to a longer stall. Always failing without
a controller breaks `down` on a single host whose controller has crashed, and on the last hosts of a cluster.
Requiring only some other copy lets two hosts rely on each other.
