# The forced removal of a running host exited with 0

**Found by** a comparison of the commands with their documented promises.

**How it showed.** `card remove --force --host NAME` printed "nothing to remove" and succeeded for any host whose members all ran. A script that had the wrong name took the host for removed.

**Cause.** A replacement with the same name and address takes over the lost cards, and the manual's next step, the forced removal, must then succeed. The command could not tell that host from one that had never failed.

**Fix.** The log marks a member that has replaced an incarnation whose exit no process saw (`replaces_lost_card`). Only a running host with such a member has nothing to remove. For any other the controller refuses, as in 0.2.0.

**Cost.** One more field of a member. A host that has lost power and rejoined is like its replacement, so the command succeeds for it until its cards restart.

**Tests.** `test_forced_removal_of_a_host_stops_no_reachable_card`, `test_forced_removal_of_a_host_spares_its_replacement` and `test_replacement_of_the_first_host_joins_with_its_controller`.
