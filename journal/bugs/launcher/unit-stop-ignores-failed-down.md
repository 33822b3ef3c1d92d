# The unit ended the processes that `down` had refused to stop

**Found by.** A review of the change that lets `down` fail.

**Symptom.** From reading: `down` exits with 1 after 15 s without progress, to keep the last copy of a record. systemd then ends the unit's remaining processes.

**Cause.** `ExecStop` cannot cancel a stop.

**Fix.** `ExecStop` repeats `down` until it succeeds.

**Tests.** `test_stop_command_of_the_unit_outlasts_a_failed_down` runs the unit's line, without systemd.

**Cost.** A host whose records cannot move, for example because the other hosts have lost power, takes 700 s to shut down, and then counts as crashed. Without that limit it would never shut down.
