# Five comparisons with the kernel failed on Linux 6.18

`test_random_flows_get_the_kernel_verdicts` and the four cases of `test_authentication_headers_get_the_kernel_verdicts` failed in every run. They had been written on Linux 7.3, which Flowring follows.

| Difference of 6.18 | The tests now |
|---|---|
| With `CONFIG_NF_CT_PROTO_UDPLITE` it validates UDP-Lite, so random payloads are `invalid` | If a probe finds that, the kernel gets those packets with protocol 254. Flowring still gets 136 |
| It keeps a connection that AH opened when its client omits AH | If a probe finds that, a sender keeps the header once it has used it. `test_client_cannot_continue_without_the_header` checks the rule on any kernel |

The probes involve only the kernel. Where neither finds a difference, the packets are as before. The changed tests have not run on 7.3.

Keeping the header only on the packets of a flow's first sender fails three of the four cases on 6.18. The probable reason is that either side of a random flow can open the record.
