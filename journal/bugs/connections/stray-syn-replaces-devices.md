# A stray SYN replaced an open connection's devices

**Found by.** An independent review of the fix for reused tuples.

**How it showed.** A copy of a SYN arrived through another permitted device. A later policy ended all 200 connections of the
device that it permitted, and kept all 200 of the one that it denied.

**Cause.** That fix stored the devices at the SYN, although only the server's answer shows whether a new connection begins.

**Fix.** On an open or half-closed connection, the SYN must still pass the policy, but the record takes its devices from the
client's answer to the SYN-ACK. A closing SCTP association, whose devices and direction a stray INIT replaced in the same way, takes them from the
COOKIE ECHO. A closed record takes them at once.

**Tests.** `stray_syn_leaves_the_devices_of_an_open_connection`, `stray_init_leaves_the_devices_of_a_closing_association`,
`successor_of_a_closing_association_has_its_own_direction_and_devices`.

**Cost.** A policy that is loaded during that one handshake judges it by the previous connection's devices.
