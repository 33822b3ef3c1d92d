# The cluster fault tests ran only as root, and never timed out

**Found by** a review of the tests.

**How it showed.** They saw neither an ordinary user's limits nor a failover that outlasts `max_hold_ms`.

**Cause.** Network faults need root, and `max_hold_ms=120000` keeps a slow machine from failing them.

**Fix.** `test_ordinary_user.py` crashes and pauses each role as `nobody`, and delays one failover beyond the default `max_hold_ms`. It found no bug. Network faults still run only as root.
