# A handshake's last ACK between two loads left a half-open record

**Found by.** An independent test of the fixes for reused tuples, which had caused the first case.

**How it showed.** The first listing had `TIME_WAIT`, and the second the successor's `SYN_RECV`. The client's ACK passed between the
loads, and all 200 connections ended after 10 idle seconds. After a listed `FIN_WAIT`, the successor stayed half-closed.

**Cause.** The second load ignored the ACK, which the client never repeats. A SYN-ACK restarted only a fully closed listed record.

**Fix.** A `SYN_RECV` line is stored as established if the closing or closed listed record has the client's acknowledgement. The server's
SYN-ACK restarts a half-closed listed record too.

**Tests.** `ack_between_two_loads_ends_the_listed_handshake`, `syn_ack_between_two_loads_restarts_a_listed_half_closed_record`.

**Cost.** A predecessor's late ACK gives a half-open successor the established timeout.
