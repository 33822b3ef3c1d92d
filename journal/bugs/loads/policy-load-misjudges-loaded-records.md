# A policy with device rules misjudged loaded records

Superseded by [loaded-records-have-devices.md](../../decisions/loaded-records-have-devices.md).

**Found by.** An independent test of the operator's tools.

**How it showed.** After a listing, a load and traffic, a policy with `iifname` rules ended 500 permitted connections and kept 500 denied ones. After a first fix it still did so if their clients had sent nothing since the load.

**Cause.** A listing has no devices, and the record had the id of a client that names none.

**Fix.** Such a record has `kUnknownDevicePathId` until an original-direction packet passes, or a repeated load names devices. Meanwhile each packet must pass the policy as the connection's first, on its own devices, which a reply has in reverse.
A policy load ends the record only if no outcome of its device tests accepts it. A reply's devices are not stored, because routing may be asymmetric.

**Rejected.** Trying the registered paths fails if the bridge starts after the policy load. `kListedFlag` cannot mark these records, because the server's FIN clears it.

**Tests.** `device_rule_keeps_a_loaded_connection_whose_client_is_silent`, `device_rule_decides_each_packet_until_a_loaded_record_has_devices`, `policy_ends_a_loaded_connection_that_it_denies_on_all_devices`,
`loaded_record_takes_the_devices_of_its_first_permitted_original_packet`, `test_policy_load_judges_loaded_connections_by_their_packets`.

**Cost.** One write for each loaded connection, and a policy evaluation for each packet before it. The table's attributes take nine bits per slot instead of eight, and a load allocates them.

**Regression, found by an independent test of this fix.** At first no denied packet ended the record, and ICMP errors were not checked. All 200 denied connections stayed related, and the next policy revived them (`packet_on_denied_devices_ends_a_loaded_connection`).
A denied UDP record also blocked the opposite flow that the policy permits.
Letting that flow replace the record was undone: one forged SYN from a third device then ended a permitted connection (`stray_syn_from_a_third_device_leaves_a_loaded_connection`).

**Second regression, from the same test.** The search on any path ran once for each device rule: 300 to 550 us per record with 4,000 of them, so a load over 100,000 records got healthy cards failed over.
A bit vector now hides the rules that drop on some devices only, and after 16 jumps that test devices the record is left to its packets (`search_on_any_path_skips_device_drops_and_limits_device_jumps`).

## A packet on denied devices

**Found by** further independent tests of these fixes.

**How it showed.** A denied packet ended the record only if the policy also denied it without devices, and a FIN or RST never did. The next policy revived the
other connections, and they blocked the opposite UDP flow. Where a packet did end the record, a forged one could end a permitted connection.

**Cause.** The packet is either the denied connection's or forged. Deleting the record is wrong in one case, and leaving it unchanged in the other.

**Fix.** The record remembers the denied path in its path id (`make_denied_path_id`). It counts as absent on that path, and as before on all others, which is right in both cases.
An opposite flow replaces the record once the loaded flow's client has sent on that path too. A forger would need both sides of the firewall for that.

**Tests.** `next_policy_revives_no_loaded_connection_of_a_denied_device`, `fin_on_denied_devices_ends_a_loaded_connection`, `denied_loaded_flow_does_not_block_the_opposite_flow`,
`forged_packet_on_denied_devices_ends_no_loaded_connection`, `stray_datagram_from_a_third_device_leaves_a_loaded_flow`.

**Cost.** One write for each denied record, which stays listed until it expires. Path ids from 128 to 254 now travel between cards.

**Regressions, found by an independent test of this fix.** At first any permitted opposite datagram took the record over, and the loaded flow's next packet took it back. A policy load then judged only the
stray flow and ended a permitted one, and a flow returned after it had expired or been denied (`stray_datagram_prolongs_no_loaded_flow`). That was undone.
A SYN on a path that an earlier policy had denied replaced a live record. It now restarts it like any other (`syn_on_a_formerly_denied_path_leaves_a_loaded_connection`).

## Open: the denied record stays

It is listed and counted until it expires, and packets and ICMP errors on other devices find it (`packet_on_denied_devices_deletes_a_loaded_record`, expected to fail).
Deleting it is what let one forged packet end a permitted connection, and the two cases have the same packets.

## Open: a silent flow blocks the opposite one

`silent_denied_loaded_flow_does_not_block_the_opposite_flow` is expected to fail. The datagram either opens a permitted flow, which needs the tuple's record, or is forged, and the loaded flow needs it.
Replacing the record and sharing it were both tried and undone. The block ends with the loaded record, after at most its listed time.

## Open: a connection that shows no devices while it is denied

If it is silent under the denying policy, it continues under the next (`next_policy_revives_no_silent_loaded_connection_of_a_denied_device`, expected to fail).
Its record then equals that of a permitted silent connection, so any rule on the record alone revives the one or ends the other. Deciding it later would need every policy since the
load on every card, with their large sets, and that is unbounded. The same holds for a second denied path, and for a reply whose reverse path no client has registered.
