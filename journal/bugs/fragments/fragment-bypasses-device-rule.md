# Fragments passed from a denied device

Superseded in part by [Fragments: reassemble the headers at one owner](../../decisions/fragment-reassembly.md): there are no fragment records to read.

**Found by.** An independent test of the bridge.

**Symptom.** 50 of 50 fragments from a denied device passed if they had the addresses and identifier of a permitted datagram; with
DPDK, first fragments did too. A permitted datagram that crossed the bridge twice lost its last fragment.

**Cause.** Neither the client's datagram nor the fragment record knew the device.

**Fix.** A client's datagram has one device path. The record's key includes the input group, which separates the two crossings.
The record keeps its writer's path, and a reader or a deletion on another path finds it only if no device match of the policy
distinguishes the two.

**Test.** `test_fragment_does_not_pass_from_a_denied_device`; `denied_device_neither_takes_nor_removes_a_verdict`,
`datagram_can_use_devices_that_the_policy_treats_alike` and `datagram_can_cross_the_firewall_twice` in
`fragment_tracker_test.cpp`.

**Cost.** A datagram whose fragments arrive in different device groups, or on devices that the policy distinguishes, is now lost.
The keys of fragment records changed.

**Rejected and remaining.** The whole path in the key would lose datagrams that are spread over parallel bridges with different
device names. The group alone misses `iifname` rules, and a sender can cancel it with another identifier.
[Bridges in series](firewalls-in-series-lose-fragments.md) with the same zone and groups still share records.
