# A load ended connections that had survived a wrong RST

**Found by.** An independent test of the operator's tools.

**How it showed.** They were listed as `7439 CLOSE`, loaded as `9 CLOSE`, and all 1,000 ended.

**Cause.** A listing does not show `kUnverifiedReset`, so the time was cut to that of a closed connection.

**Fix.** A replied `CLOSE` whose time exceeds both `tcp_closed_timeout_ms` and Linux's 10 s is loaded with that flag. The listings of earlier releases need no change.

**Tests.** `connection_that_survived_a_wrong_reset_survives_a_load`.

**Cost.** `conntrack -I --state CLOSE -u SEEN_REPLY` with a long time now keeps that time.
