# A loaded record never got its devices after the server's SYN-ACK or FIN

Superseded by [loaded-records-have-devices.md](../../decisions/loaded-records-have-devices.md).

**Found by.** An independent test of the fix that gave loaded records their devices.

**How it showed.** A loaded record's first packet was the server's SYN-ACK or FIN, and the client then sent data. A later policy that
permitted the client's device ended all 300 connections.

**Cause.** Only a record with `kListedFlag` took devices, and the server's packet had cleared that flag.

**Fix.** Any record without devices takes those of an original-direction packet that the policy would admit as new.

**Test.** `loaded_record_takes_devices_after_the_servers_syn_ack_or_fin`.

**Cost.** One write.
