# A reopened connection kept its predecessor's direction and devices

**Found by** an independent test of the policy rules.

**Symptom.** After a server's RST, a client opened the same tuple through another device; or an SCTP peer reopened an ended association. A policy load then ended the
permitted connection and kept the denied one. A SYN from a device that the policy denies could restart the record too.

**Cause.** As in Linux, such a handshake continues in the old record. Only `create_record` set the direction and the device path that revalidation uses.

**Fix.** `admit_successor`: a SYN or INIT that may start another connection in a record, and differs from it in direction or devices, must pass the policy as `ct state new`.
The record then takes its direction and devices, in a replicated write. That includes a SYN on an established record, since a restarted client looks like that, and a record has no room
to keep the SYN's devices until the SYN-ACK.

**Failed attempt.** Flipping the record's origin at the opposite INIT gave right verdicts, but its states and listing differed from Linux's, which keeps the first direction
(`test_sctp_has_the_kernel_verdicts_and_states_across_an_owner_change`). The policy's direction is now a flag of its own, `kOpenedByReplySide`.

**Tests.** `restarted_tcp_connection_has_its_own_devices`, `syn_from_a_denied_device_restarts_no_connection`, `reopened_association_has_its_own_direction_and_devices`.

**Cost.** One spare bit of an SCTP record, and a policy lookup for such a packet. Linux passes the SYN from a denied device as `established`; Flowring drops it.
