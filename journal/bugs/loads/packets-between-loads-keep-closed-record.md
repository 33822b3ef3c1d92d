# A SYN-ACK or FIN between two loads kept a closed record

**Found by.** An independent review of the fix for reused tuples.

**How it showed.** The first listing had `CLOSE`, and the second the tuple's next connection. If its handshake ended between the
loads, or its client half-closed, the record stayed closed, and all 400 connections ended.

**Cause.** Any handshake or closing packet made the record the cluster's own, which no listing replaces, although a closed record
only lets such a packet pass.

**Fix.** The server's SYN-ACK restarts a listed closed record, since its SYN may have passed the other firewall. One side's FIN
leaves the record replaceable, and the successor inherits it. FINs of both sides, or an RST, still close it for good.

**Tests.** `handshake_between_two_loads_replaces_a_listed_closed_record`, `fins_between_two_loads_count_for_the_successor_of_a_closed_record`.

**Cost.** A server can reopen a listed closed connection, which the policy permits, without a SYN. A predecessor's retransmitted FIN
gives the successor the half-closed timeout.
