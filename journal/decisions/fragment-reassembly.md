# Fragments: reassemble the headers at one owner

Superseded in part by [An incomplete datagram waits as long as any packet](one-timeout-for-fragments.md), which removes `fragment_timeout_ms`.

"A remaining limit" is corrected by [a later entry](../bugs/fragments/fragment-timeout-runs-during-a-failure.md).

## Problem

The first fragment was decided alone, and its verdict travelled to the others through replicated [fragment records](fragments.md).
So a verdict existed before its datagram did, and had to be found, deleted and told from the next datagram's. That took nonces, remembered
datagrams, five admission limits and a client of 1,000 lines, and caused 20 of the journal's bugs. These were still open:

- A corrupt datagram that was late or spread over clients created or closed a record.
- Firewalls in series lost fragments if one of them was parallel.
- `replay` dropped an early fragment behind thousands of orphans.
- Under cuts and moves, one fragment of an accepted datagram with a reused identifier was dropped. Its cause was never found.
- The gapless prefix of an incomplete or overlapping datagram passed, unlike in Linux.

## Rule

No fragment gets a verdict, and no record changes, before its datagram is complete. [protocol.md](../../docs/protocol.md#fragments) has the steps.
One class, `FragmentSet`, applies Linux's rules in the client, at the owner and in `replay`.

| Option | Result |
|---|---|
| Reassembly only in the client | Exact, but loses every datagram that is spread over clients |
| Every fragment goes to the owner | Not built: n + 2 requests for the usual datagram, and its connection's next packet overtakes it |
| The owner sends the tuple to the connection's owner | Not built: service cards would need the interface card's whole failover logic |
| After 2 ms a datagram is left to the owner | Not built: on a link below 6 Mbit/s every datagram would lose its position in its connection |
| **As that, but a client that gets the rest decides the datagram, and withdraws its requests** | Chosen. No verdict at a single client depends on timing |

The owner's state is only unanswered requests, so a failover rebuilds it. The results are logged, because a fragment whose reply is lost is sent again alone.

## Details that needed a decision

- **A request has 32 bits of `sequence`, and a fragment needs 28 bytes.** Several requests for each fragment would have to be matched after re-sends, and a
  new column would cost every message a test. An IPv6 request already carries 24 bytes that its id does not. So a fragment request has the layout of an IPv6 request, with
  its fields in those bytes, and an id made from 112 bits of SHA-256 of the datagram's key. Interface cards treat it like any packet. It claims to be ICMP, because the
  hasher already has a branch for that.
- **A second first fragment takes no verdict at the owner.** The owner does not see ports. Comparing a short digest of them would let a sender find two headers that collide.
- **A split TCP header is joined only in a client.** A reply has 8 bits, and the flags and the acknowledgement number need 40. Parallel Linux firewalls lose such a datagram too.
- **A re-sent orphan gets `timeout`.** Its first attempt may have completed a datagram whose other fragments were accepted.
  This [was narrowed](../bugs/fragments/orphan-fragment-times-out.md) to the cases in which the result log cannot rule that out.
- **A first fragment with another transport header no longer starts a new datagram.** Linux ignores it, and one open datagram for each key is simpler.
- **`replay` submits a complete datagram as one packet.** Its scheduler lost all code for fragments, and can retry a refused datagram of any protocol.
- **The bridge orders a fragment only once its datagram is complete.** A first fragment in its flow's queue would otherwise stall that flow for 500 ms whenever the last is lost.
- **An IPv4 fragment with excess bytes is shortened, as in Linux, but not within its first 24 bytes.** The frame is forwarded unchanged, and a receiver that keeps the bytes would see other TCP flags.

## What cannot be fixed

*First, last, next first* with one identifier are the same packets whether that last fragment belongs to the older datagram or to the next. In the first case the datagram is complete and
must be decided, so it is in the second too. Waiting for a further fragment would delay every datagram and still not tell which last fragment is whose. A checksum only shows that the
mixture is wrong, and it then is `invalid`. Linux [does the same](../bugs/fragments/fragments-are-not-reassembled.md), and so does the receiver. The bound is that the mixture has the verdict of its own first fragment,
and that no first fragment takes another's: `reordered_fragment_joins_an_incomplete_older_datagram_as_in_linux`, `fragment_of_a_later_datagram_makes_an_incomplete_one_invalid`.

## Evidence

Random sequences of reordered, repeated, overlapping, empty, oversized and lost fragments, IPv4 and IPv6, UDP and TCP, went through `replay` and through a Linux 7.3 router.
Of the first 12,000 datagrams, 14 differed: Linux keeps the length that an empty IPv6 fragment states, even if that is the datagram's first to arrive and is dropped. Flowring now does too, and none of 24,000 differs.

Half of the simulator's seeds send about 500 datagrams each. Each of the mutations `fragment_*` fails a seed or a scenario.

## Cost

Instructions under callgrind, before and after this change alone. The machine was shared, which does not affect these counts.

| | Before | After |
|---|---|---|
| Parsing an unfragmented UDP packet | 160 | 159 |
| `service_card_benchmark --connections 20000 --packet-rate 1000000 --duration 1 --partitions 256`, whole run | 1,322 M | 1,314 M |
| The client's tracker, for a datagram of two adjacent fragments | 4,580 | 2,350 |

A spread datagram of n fragments takes n + 2 requests and n + 1 replicated results. A slow one at a single client takes n + 1 requests and no write.

## Wrong guesses

- The simulator first reported duplicate records. Its check names a record by its zone, and the new workload had used one zone for several tuples.
- *A withdrawal needs no write.* Two of the first 10,500 seeds disagreed. A client had left an isolated interface card and withdrawn its fragments. The partition then moved, and that card sent its old
  attempts to the new owner, which lacked the fence, because fences travel ahead of writes. They spoiled the next datagram. A re-sent request now writes a tombstone, and its reply waits for the replica.
- *The fragment timeout bounds a request's life.* It restarts at each owner. After three moves, a first fragment with its verdict was still held when its interface card had timed it out, and gave that verdict to the
  next datagram (one seed). A datagram now takes no fragment once one of its requests may be `max_hold_ms` old. That age is only an upper bound: answering `timeout`
  failed 1 of 14,000 seeds, in which a request of 3 ms counted as 291 ms old. So the owner redirects such requests, and the interface card sends the live ones again.
- *A held fragment delays only itself.* A closing interface card waited `suspicion_timeout_ms` for one, while it rejected the other fragments and all other packets (one seed, 59 ms). It now ignores fragment requests.

## A remaining limit

The fragments at the owner cannot tell a lost fragment from one that waits for a failover. `up` chooses at least 500 ms and three suspicion timeouts, which covers a failed card.
With exactly three, 1 of 3,000 seeds lost a spread datagram: a one-way cut of a single link took 4.6 suspicion timeouts to resolve. That needs a `suspicion_timeout_ms` above 100. From 250 on,
`max_hold_ms` is four suspicion timeouts, so such a cut fails unfragmented packets too. The simulator excuses it only with the short timeout, and after such a cut.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Fragments

No fragment gets a verdict, and no record changes, until its datagram is complete. The datagram is then decided and
counted as one packet, and all its fragments get that verdict. They may arrive in any order and through any clients. Only
headers are reassembled: payloads stay in the client.

A datagram that is complete at one client takes the position of its last fragment to arrive. For example, after
*first fragment, packet A, second fragment, packet B* of one connection, the order is A, the datagram, B. A datagram that is spread
over clients is reassembled on a service card. That takes 2 ms, two more round trips and two replications, and
later packets can overtake it.

Fragments on different device paths belong to one datagram if their input devices have the same group, and no
device match of the policy distinguishes the paths. Firewalls in series may have the same zone and groups.

Irregular fragments are treated as in Linux:

| Case | Result |
|---|---|
| The datagram is incomplete for seven eighths of `max_hold_ms` (875 ms by default), because a failure can delay a fragment as long as any packet | Its fragments are orphans: `drop unknown`. After a failover they can get `timeout` |
| A fragment repeats one exactly | It gets the verdict, except a first fragment at another client. After the datagram is complete, it starts another |
| A fragment has no new bytes, and lies within one fragment, or within adjacent ones that arrived in order | It alone is `drop invalid` |
| Fragments overlap otherwise; the datagram exceeds 65,535 bytes; only some fragments are ECN-capable | The fragments so far are `drop invalid` |
| A fragment is empty, or disagrees on the datagram's end | The same for IPv4. For IPv6 it alone is dropped |
| An IPv4 fragment other than the last is not a multiple of 8 bytes | The excess bytes are ignored |
| An IPv6 first fragment ends within its TCP header | It is `invalid` at once, and the others are orphans |

An identifier is free again once its datagram is complete at one client, or once all fragments of a spread datagram have their verdicts.
Until then, the next datagram's fragments join the older one, as they do in Linux and at their receiver. The result has the verdict of its first
fragment, or is `invalid` by its checksum.

If over 32,768 fragments wait for a missing one at a client, or 16,384 on a service card, those that have waited
longest are `refused overload`. The service cards count them as `evicted_fragment_count`, and orphans as `orphan_fragment_count`.

## As built in 0.4.0

### Requests and their timeouts

A client decides a datagram that is complete in its own input. If one is incomplete after 2 ms, the client shares it with the
**datagram's owner**: the owner of a hash of its zone, input group, addresses, protocol and identifier.

1. The client sends each fragment's extent and share of the checksum. The owner holds these requests.
2. Once the datagram is complete, the owner logs that. When the replica has the entry, it answers the first fragment's request, and says whether the checksum is right.
3. That client decides the datagram like any packet, and sends the first fragment's request again, with the verdict.
4. The owner logs one result for each fragment (rule 18), forgets the datagram, and answers all requests once the replica has the last result.

Until step 4 every fragment has a pending request, or is being decided. A failover or a move sends those requests to the next owner, which rebuilds the
datagram, so it needs no replica. A re-sent request replaces its earlier attempt. If it finds neither a result nor its datagram, it ends in
`timeout`, [unless the result log shows](../bugs/fragments/orphan-fragment-times-out.md) that the earlier attempt completed no datagram. It is also a write, so that a later owner has its fence (rule 15). A request that may be as old as `max_hold_ms`
is redirected before a further fragment joins it, since its client may have given it up. The interface card ends it with `timeout` if it is that old, and otherwise sends it again.
An incomplete datagram expires seven eighths of `max_hold_ms` after its oldest request reached an interface card. Delayed requests carry that wait, so a move does not restart it. Such a request shares no batch, and so no deadline, with much younger packets.

A client that receives the rest of a shared datagram decides it at once, and withdraws its requests. It releases the verdicts, and shares the
identifier again, only once the owner has answered them. A TCP header that is split over fragments is reassembled only in such a client, and is otherwise `invalid`.
