# A held second attempt got its verdict after later packets

**Found by** `simulator --seed 720907710` on 1fb01039, 1 of about 200,000 seeds. A lookup was accepted 500 ms after its submission, and 28 ms after later packets of its ingress, against rule 17.

**Cause.** A re-sent packet that only read its record waits for the second attempt of its ingress's next write. Here that write got `timeout`, so the attempt never came, and later packets passed. The hold would have ended in a `timeout`, which has no order, but a move redirected the packet and the next owner decided it.

**Fix.** The hold ends `max_hold_ms` after the packet's first attempt, which is no later than its next write's timeout, apart from the scan interval. From that age on, only the next write's record was usable anyway.

**Test.** The seed fails without the fix and passes with it. There is no directed scenario, so a later change can lose this coverage.

**Cost.** One comparison for a re-sent packet with several later writes, not timed.
