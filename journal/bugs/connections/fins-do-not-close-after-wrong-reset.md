# FINs did not close a connection after a wrong RST

**Found by.** An independent check of recorded client histories.

**How it showed.** After a FIN from each side, 200 of 200 records kept 7,440 s, and accepted inbound data.

**Cause.** `apply_fin` recorded no first FIN in `CLOSE`, so that a SYN would not reuse the tuple, as in Linux.

**Fix.** A record that has survived an RST records its FINs. `kFinsFollowReset` keeps Linux's verdict for the SYN. Without it, a duplicate SYN would replace a half-closed connection.

**Tests.** `fins_close_a_connection_that_survived_a_wrong_reset`. The simulator's model had the same mistake.

**Cost.** None.
