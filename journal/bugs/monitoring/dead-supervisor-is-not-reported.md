# A host without a supervisor looked healthy

**Found by** an independent test of the health rules.

**How it showed.** After the supervisor and its guard had died together, or `up` was killed before it started them, `status` said `healthy`, and a later crash was not restarted. Either one alone is restarted by the other.

**Cause.** Controllers knew nothing of supervisors.

**Fix.** Each daemon of a supervised host checks both pid files when it answers a status poll, and the leader reports `supervisor_down` for that host.

**Test.** `test_dead_supervisor_is_reported`. Its earlier form killed only the supervisor, which the guard restarted, and so expected a warning that would have been wrong.

**Cost.** Three small file reads per daemon and status poll. A host gets the check at its next `up` or `join`.

**Rejected.** Reports from the supervisor to the controllers, as bridges send them: a restarted controller would forget a dead supervisor. A lock that the supervisor holds: `up` can return before it is taken.
