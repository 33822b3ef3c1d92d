# Which differences from Linux remain

## Problem

The manual listed 23 differences from Linux as if listing them made them harmless. Two timed captures showed otherwise:
`meta l4proto ah drop` accepted IPv6 AH, and a WireGuard tunnel on port 53 lost its record. So each row was decided again:
it goes if it passes a packet that the policy denies or breaks a working connection, unless the load forbids that.

The evidence is the kernel's source (`nf_conntrack_proto_{tcp,udp,sctp}.c`, `nft_set_pktinfo_ipv6`, `ipv6_find_hdr`) and the verdicts of Linux 7.3.
Record counts are computed for the brief's 150 M records and the generator's mix: each second 900,000 TCP connections and 600,000 DNS exchanges.

## Verdicts

| Row | Decision | Why |
|---|---|---|
| IPv6 authentication header | **Removed** | [Below](#ipv6-authentication-header) |
| An SCTP HEARTBEAT with data needs a known tag | **Removed** | A path whose HEARTBEAT ACK was lost dropped data that Linux passes. The bundle has a kind that can teach a tag, but not contradict one |
| Other SCTP bundles | Kept | Of 20,000 random pairs of chunks, 355 pass only here. Each is a SHUTDOWN ACK or a heartbeat chunk that Linux passes alone, and the policy still decides a first one. 1,004 pass only in Linux: each has a wrong or unknown tag or no record, and none has DATA |
| SCTP chunks with the tag 0 and no record | Kept | No association has that tag, so no connection is lost |
| A handshake that reuses a record from the other side, or through other devices | Kept | It is dropped only if the policy denies it. Here Linux passes the denied packet |
| Checksums of TCP and SCTP data | Kept | The connection is admitted, and the receiver discards the packet. Verifying means reading every payload at 300 M packets/s |
| An ACK of data that the firewall never saw | Kept | It takes a forged ACK, or a handshake that the firewall missed. See [reset-limits.md](reset-limits.md) |
| A right RST at the segment end closes, or passes (two rows) | Kept | The RST is right, and Linux is the one that errs |
| An inexact or wrong RST shortens no timeout (two rows) | Kept | The connection is alive. Linux ends it after 300 s or 10 s of silence |
| A server's wrong RST in `SYN_RECV` | Kept | Kernels disagree, and here it ends nothing |
| SYN and SYN-ACK on an open connection | Kept | Equal verdicts, and a longer timeout |

Of 160,124 packets of lossy connections on reused tuples, 36 differ from Linux (43 if each flow is replayed in two parts), and 7 are dropped only here.
In each of those 4 flows, a host answers a SYN or SYN-ACK that the firewall has not seen, which Linux drops too on an unused tuple.
The two rows on fragments are decided with the fragments.

## Timeouts

| Row | Decision | Why |
|---|---|---|
| UDP to port 53 | **Removed**, except for one answered query | [Below](#udp-to-port-53). 30 s for those would add 12 M records |
| Picked up and unreplied, 240 s against 300 s | **Removed** | It has its own setting. The unconfirmed quota bounds these records |
| `LAST_ACK` and `TIME_WAIT`, 10 s against 30 s and 120 s | **Removed** for a host that retransmits | [Below](#retransmissions-after-both-fins). 120 s for every close would add 99 M records |
| `SYN_SENT` and `SYN_RECV`, 10 s against 120 s and 60 s | Kept | The brief's flood of 5 M SYNs a second would ask for 300 M to 600 M records. A retransmitted SYN opens the record again. A SYN-ACK is dropped only once five in a row were lost |
| `ESTABLISHED`, 7,440 s against 5 days | Kept | It ends a connection that is silent for over two hours. But if 0.04% of the connections vanish without a close, 5 days fill the table. It is the minimum of RFC 5382, and a per-port timeout raises it |
| Unacknowledged data, `FIN_WAIT`, `CLOSE_WAIT`, replied UDP, GRE | Kept | Longer than in Linux, so an admitted connection merely survives a longer silence |

## IPv6 authentication header

Conntrack skips AH and tracks the inner protocol. nftables stops at AH, so rules see protocol 51.

| Option | Outcome |
|---|---|
| Track protocol 51 by addresses, as in IPv4 | One answered packet makes every port of that host `established`, which passes packets that Linux denies |
| Make the header part of the key | Breaks a flow with AH in one direction, and no record that Linux lists matches |
| A new kind, with the real one in `Descriptor::reserved` | Every reader of a kind must unwrap it, and an SCTP INIT ACK needs all of that field |
| **The top bit of the descriptor's kind, a bit of the request's format, and a bit of the record** | No documented kind has that bit, so existing programs are unaffected |

Such a request is full, so the vector kernel never sees it as steady and has no new instruction. A record that AH opened is never steady, because the
filter of a policy change speaks only for the first packet. Listings show the bit, since an upgrade would otherwise reject these records.

A tester found that Linux 7.3 also deletes an entry that AH opened when its client sends without AH, and decides that packet as a first one. The older source that was read has
no such rule, and the first comparison never changed a direction's use of the header. Without the rule, plain packets ride on a connection that was admitted only as AH.
The tracker now does the same, and the comparison draws the header for each packet. Linux also deletes on a malformed packet, which here reaches no record; that passes nothing denied.

A wrong guess: the first comparison gave each direction of an SCTP flow the header independently, and differed. That was the row on handshakes from the other side.

## UDP to port 53

Linux gives every UDP flow 30 s, and 120 s from a packet that follows the first reply and comes over 2 s after the first packet.

| Option | Outcome |
|---|---|
| 120 s from the third packet | A resolver that sends A and AAAA from one socket has four packets: up to 72 M records instead of 6 M |
| 10 s until a packet comes after 2 s | A WireGuard handshake of three packets and its keepalive after 25 s never get there |
| **10 s from the first reply until a further packet; otherwise as Linux** | One answered query has its two writes as before. Those four packets get 30 s, as in Linux |

The record has no start time, and one would need conversion between the cards' clocks. It adds up its idle times instead, in an unused acknowledgement number.
After a failover that sum may be too low, so a restarted timer counts as over 2 s. The two later stages are replicated flags, and the last takes the steady path.

What remains is a flow that is silent for 10 s after exactly one exchange. Nothing distinguishes it from DNS. `udp_port_53_timeout_ms` covers it.

## Retransmissions after both FINs

A client that has half-closed can still lack the end of the response. In a radio outage the server's interval doubles, and at 12.8 s the record was gone,
so the transfer hung. Linux's 30 s for `LAST_ACK` alone would not help, because any ACK or data segment leads to `TIME_WAIT`.

A doubling interval that exceeds 10 s has first been between 5 and 10 s. So a segment after 3 s of silence gives the record the half-closed timeout.
If 1% of the closes have one, that is 2 M records. A close without loss has none.

## Cost

Instructions by callgrind, for each change against its parent. The first three columns are all of a connection's calls of `decide_packet`, for IPv4.

| Change | TCP, 7 packets (2,347 before) | DNS exchange (558) | Other UDP exchange (555) | Hashing, per IPv4 / IPv6 packet |
|---|---|---|---|---|
| Authentication header | +39 | +7 | +10 | -2.4 / -0.4 |
| Port 53 | +10 | +49 | +24 | 0 |
| Late segments, SCTP and [the RST rule](reset-limits.md) together | +28 | +1 | +1 | 0 |

The hasher tests the new bit in the comparison that finds ICMP, and unrolling that loop more than pays for it. Callgrind runs its 128-bit code; the loop is the same with AVX-512.

## The last reachable card

It refuses the packet that would take a flow to port 53 to its next stage, as it refuses a first reply. Passing it would promise a timeout that a rollback undoes.
A flow that has reached the last stage passes.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Differences from Linux

| Case | Linux | Flowring |
|---|---|---|
| Expiry | At the timeout | `max_hold_ms` later |
| Checksums | Verified by default | Only some are verified |
| Acknowledgement of data that the firewall never saw | Not used for RST validation | Used if less than 2^30 ahead, because a record has no segment ends |
| Right RST at the segment end, after an older or opposite segment | Stays open for 300 s | Closes |
| Right RST at the segment end that is behind the acknowledgements of the tuple's previous connection | `invalid` | Passes |
| Inexact RST on an established connection | The timeout falls to 300 s | It keeps its timeout |
| Server's RST with wrong numbers in `SYN_RECV` | Goes to `CLOSE` or stays in `SYN_RECV`, depending on the kernel's build | Stays in `SYN_RECV`. With the ACK flag it goes to `CLOSE`, but gets the established timeout if the handshake continues |
| Wrong RST after a FIN or a repeated SYN | The record expires in 10 s | It keeps its timeout |
| SYN and SYN-ACK on an established or half-closed connection | Returns to `SYN_RECV` | Gives the same verdicts, but is listed and expires as `ESTABLISHED`, so duplicates cannot shorten its timeout |
| First fragment that ends within its SCTP chunks, or within the headers that its ICMP error quotes | Reassembled | Decided by that fragment's bytes |
| Fragment that is not last and not a multiple of 8 bytes, in IPv6 or within the first 24 bytes of IPv4 | IPv6: not reassembled, and decided alone. IPv4: shortened | Its datagram is dropped |
| Malformed packet without AH from a client that opened with it | `invalid`, and ends the connection | `invalid` |
| SCTP packet with several control chunks | Applies each | Applies the one with the greatest effect, and checks the tag as for that one. A HEARTBEAT ACK or SHUTDOWN ACK is `new` without a record even if data accompanies it |
| SCTP handshake in the reply direction, on a closing or closed record; a SYN or INIT that reuses a record through other devices | `established` | Dropped if the policy denies it as `new` |
| SCTP INIT ACK, COOKIE ECHO, ERROR or SHUTDOWN with the tag 0 and no record | `new` | `unknown` |

With random TCP flags, none of 1.4 M packets differs from a Linux 7.3 that stays in `SYN_RECV`. With loss, duplication and reordering around a
reused tuple, 43 of 160,124 do, and 100 with a failover in each flow. The journal says why each row remains.

These default timeouts differ on purpose:

| Record | Linux | Flowring | Reason |
|---|---|---|---|
| TCP `SYN_SENT`, `SYN_RECV` | 120 s, 60 s | 10 s | A flood holds fewer records; a retransmitted SYN restarts the timer |
| TCP `ESTABLISHED` | 432,000 s | 7,440 s | Frees abandoned connections, and still exceeds the usual keepalive time of 7,200 s |
| TCP with unacknowledged or retransmitted data | 300 s | That of its state | Windows are not tracked |
| TCP `FIN_WAIT`, `CLOSE_WAIT` | 120 s, 60 s | 240 s | The other side may still send |
| TCP `LAST_ACK`, `TIME_WAIT` | 30 s, 120 s | 10 s after a FIN from each side, unless a host retransmits | 900,000 closes a second would hold 99 million more records |
| UDP, replied | 120 s once it has lasted 2 s; before that 30 s | 120 s | The longer timeout needs no further write |
| UDP to port 53, from its first reply until a further packet | 30 s | 10 s | 600,000 DNS exchanges a second would hold 12 million more records |
| Incomplete datagram | 30 s; 60 s for IPv6 | 500 ms | The client holds the frames, and each packet gets a result within `max_hold_ms` |
| GRE | 30 s; 180 s once replied | 600 s | Shares the setting of other protocols |
