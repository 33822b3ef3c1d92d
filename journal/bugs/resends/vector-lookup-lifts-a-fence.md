# The AVX-512 lookup could authorize a fenced request

**Found by** reading, in an independent test of the core. One try with 100 cards showed no wrong verdict.

**Cause.** `find_home_buckets` keeps the leases of the first 64 peers in a bit mask, and checks any other peer one request at a time. It assigned that result to `is_unauthorized`,
and so cleared what `restrict_authorization` had set. The portable kernel only ever sets the flag.

**Fix.** The vector kernel only sets it too.

**Test.** `valid_lease_of_any_peer_lifts_no_restriction` failed for the peer index 99.

**Cost.** None.
