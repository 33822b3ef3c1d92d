# Matching Linux conntrack with 16 bytes of state

## Problem

Verdicts must equal the kernel's, but a descriptor has one sequence number, a record has 16 mutable
bytes, and each replicated change delays a verdict by a round trip.

## Differential tests

28 captures, under two stateful policies, matched on the first run. That said little: they contain few
odd packets. `tests/cluster/random_flows.py` therefore generates 4,000 flows of each of eight kinds,
which ran through Linux 7.3 and through `decide_packet`, under those policies and one without a
`ct state established` rule. The table has the most verdict differences under any one policy.

| Flows | Judged packets | First run | After the fixes, new seed | Cause |
|---|---|---|---|---|
| Any TCP flags in any order, RST variants | 38,000 | 0 | 0 | |
| Tuple reuse with loss, duplication, reordering | 80,000 | 2 | 18 | Not fixed; see below |
| ICMP queries | 48,000 | 4,830 | 0 | The policy read a reply's identifier as its type |
| ICMP errors | 32,000 | 0 | 0 | |
| SCTP | 40,000 | 0 | 0 | |
| GRE, ESP, UDP-Lite and others | 24,000 | 2,052 | 0 | ICMPv4 over IPv6, and the converse, is invalid |
| Bad lengths | 24,000 | 0 | 0 | |
| Shuffled and duplicate fragments | 81,000 | 43 | 0 | `replay` counted a duplicate's bytes twice |

The ICMP bug was invisible under both stateful policies. The SCTP flows leave out heartbeats with a
wrong tag and associations opened by SHUTDOWN ACK or HEARTBEAT ACK, where Flowring is more lenient.
Linux gives no verdict for overlapping fragments, so they cannot be compared.

The remaining TCP differences that were examined need a lost or reordered packet next to an RST or a
new handshake on the same tuple. Linux resolves them with each segment's end sequence number. That
would take 4 more bytes in every descriptor and 8 in every record, which would no longer fit 32 bytes.

## Decisions

- **Hop limits.** A router forwards no packet with hop limit 1, so Linux has no record for it and drops
  the ICMP errors that quote it. Ignoring hop limits gave 1,864 differences in the ICMP error flows.
  A bridge does forward such packets, so the client chooses (`is_routed`).
- **SCTP.** Tracking by ports alone would adopt an association in mid-stream, which Linux refuses. Its
  nine SCTP states hardly affect verdicts, so only the opening chunks and the tags are checked. The
  tags reuse TCP's two sequence fields.
- **Inexact RSTs.** Closing only on an exact number would hold every connection that is aborted with
  data in flight for 7,440 s. Closing on any later number gives a forged RST one chance in two. So an
  RST closes within 65,535 bytes if it is at its sender's [segment end](reset-validation.md#an-rst-after-unacknowledged-data).
- **RST before any reply.** Linux deletes the record. A re-sent RST would then be `unknown` after its
  first attempt was accepted, so the record stays, and is absent for every other packet.
- **Retransmitted FIN.** Linux counts it as the second FIN. With a 10 s closed timeout that would end
  a live half-closed connection. The state follows Linux, but the timeout follows one bit per side.

## What is replicated

A whole TCP connection replicates 6 changes and its [first advance](reset-validation.md#saved-numbers), and a UDP flow 2. `FIN_WAIT` to `CLOSE_WAIT` changes
neither a verdict nor a timeout, so it stays local. The handshake's last ACK must be replicated, or a
promoted replica would expire an idle connection after 10 s. The close's last ACK decides whether a
SYN may reuse the tuple.

`decide_packet` takes about 35 ns for handshake and closing packets in random order, with the policy
lookup and the benchmark's own random numbers (`bench/conntrack_packet`, shared machine). Other packets
take `update_steady_record`, which a randomized test compares with it bit for bit.
