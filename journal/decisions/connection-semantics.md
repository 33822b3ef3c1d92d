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

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Keys

A key is the zone, the protocol and both endpoints. The client sets the zone; VLAN tags do not.

| Protocol | Endpoints | Opened by |
|---|---|---|
| TCP | Addresses and ports | SYN; during pickup also ACK |
| UDP | Addresses and ports | Any packet |
| SCTP | Addresses and ports | INIT, HEARTBEAT, HEARTBEAT ACK, SHUTDOWN ACK |
| ICMP, ICMPv6 queries | Addresses, identifier, type and code | A request: echo, timestamp, information, address mask, node information |
| GRE | Addresses, and PPTP's call identifier | Any packet |
| Others (ESP, UDP-Lite, ...) | Addresses | Any packet |

An IPv6 packet with an authentication header (AH) has the key of the protocol behind that header, but rules see only
`meta l4proto ah`, as in nftables: `tcp dport 22` does not match it. A policy load sees a connection as rules saw its first
packet. If that had the header, a packet without it in the same direction ends the connection, and is decided as a first one.
These connections take a slower path. In IPv4, AH is one of the other protocols.

An ICMP error is `related` if the packet that it quotes has a record and the error is addressed to
that packet's sender. It neither creates nor refreshes a record. A bridged ICMPv6 redirect counts as an error
if it has a link-local source, hop limit 255, and the quoted packet as its first option. Any other is `invalid`.
ICMPv6 neighbor and multicast discovery is untracked.

### Checksums

The bridge verifies checksums unless its device has. `replay --verify-checksums` and the
client library do so on request.

| Checksum | Verified for | If it is bad |
|---|---|---|
| IPv4 header | Every packet | `drop invalid` under every policy |
| TCP | SYN, FIN and RST; every packet during pickup | `ct state invalid`; no record changes |
| UDP (unless it is 0), ICMP, ICMPv6 | Every packet | The same |
| SCTP | Packets with a chunk that can change a record; every packet during pickup | The same |

A transport checksum is not verified in a packet that the capture cut short,
or behind an IPv6 routing header with segments left. A client learns of pickup at its next poll, and
`replay` ignores it.

### Idle timeouts

Every valid packet restarts the timer, except the ignored TCP and SCTP packets, as in Linux. `flowring settings` changes these at run time.
A lower timeout applies to existing records, and a higher one revives none.

A record **expires** `max_hold_ms` after its timeout, so a packet that was submitted in time finds it even after a failover. With the defaults,
a replied UDP flow that has been idle for 120.5 s is listed with 0 s, and its next packet continues it. From 121 s on it is gone for
packets and listings alike; with etcd, from 123 s.

| Record | Default |
|---|---|
| TCP, handshake incomplete | 10 s |
| TCP, established | 7,440 s |
| TCP, FIN from one side | 240 s |
| TCP, FIN from both sides, or RST | 10 s |
| TCP, FIN from both sides, and then a segment after 3 s of silence: a host is retransmitting | 240 s |
| TCP, picked up and unreplied | 300 s |
| UDP, unreplied | 30 s |
| UDP, replied | 120 s |
| UDP to port 53, after its first reply | 10 s |
| SCTP, `CLOSED`: after the first INIT, an ABORT or a SHUTDOWN COMPLETE | 10 s |
| SCTP, each further step of the handshake or the shutdown | 3 s |
| SCTP, `ESTABLISHED` | 210 s |
| SCTP, `HEARTBEAT_SENT` | 30 s |
| ICMP query | 30 s |
| Other protocols | 600 s |

UDP to port 53 is usually one query and its answer. A further packet, as in a tunnel, gives the record the unreplied timeout, and one
over 2 s after the first packet gives it the replied timeout, as in Linux. No stage is shorter than `dns_timeout_ms`.

A per-port timeout replaces the established TCP or SCTP timeout, or all UDP timeouts, of
connections opened to that port. Every timeout must exceed `max_hold_ms`. An SCTP timeout that a new
`max_hold_ms` reaches becomes twice that value.
