# Fragments and reused identifiers

Superseded by [fragment reassembly](fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

## Problem

The first fragment wrote its verdict to a record keyed by the addresses and the identifier, and
later fragments read that record for 2 s. A later fragment is submitted one round trip before its
own first fragment's write, so after any reuse within 2 s it read the previous datagram's verdict.
Linux gives each connected socket its own 16-bit counter, which makes that common. Of 10,000
datagrams from 200 sockets through `bridge`, half to a denied port, 185 of the 5,000 permitted ones
were lost, and fragments of denied ones were forwarded. `replay` had its own matcher, so no
comparison with the kernel showed it.

## Options

| Option | Result |
|---|---|
| A shorter record timeout | Not built: it only lowers the rate of wrong verdicts. |
| The owner counts bytes and deletes a complete datagram's record | Not built: a re-sent fragment counts twice, an exact set of extents does not fit in a record, and every fragment becomes a replicated write. |
| Reassembly in the client only | Exact, but fragments that reach different clients never meet. |
| Reassembly in the client, and one record for each offset at which two clients' fragments meet, deleted by its reader | Chosen. |

With the offset in the key, the verdict passes only along adjacent fragments, so overlaps need no
check on a card. The cards gained one `case` label, for the deletion.

## Rejected while designing it

- **An atomic read and delete.** Its second attempt after a failover would find nothing, and drop a
  fragment of a saved connection. A read and a separate deletion can each be repeated.
- **Records only, with no datagrams in the client.** A duplicate then waits as an orphan and takes
  the next datagram's record, whose own fragment does the same.
- **Forgetting a datagram once its record is written.** With `first, gap, last, first, last` and one
  identifier, the first `last` and the second `first` make a complete datagram. The client therefore
  remembers extents, but only to group fragments.
- **Trusting the remembered verdict.** Another client may have completed that datagram, so after a
  write the verdict always comes from the record.

## Wrong guesses that the random tests found

- A repeated extent was first taken for a duplicate within its datagram. A client that sees only the
  last fragment of each datagram sees nothing else, so 17 of 100 rounds with two clients gave wrong
  verdicts. A repeated extent of an answered datagram now starts a new one.
- That alone would drop a late duplicate, and the fragments adjacent to it. The client cannot tell it
  from the next datagram's fragment, but the cluster can: it is a duplicate if the last record that
  the client wrote is still there. A deletion answers that at once; a read would wait.
- A duplicate of a waiting fragment joined the preceding run, which then wrote no record for the
  original (35 of 300 rounds). It now joins the original's run.

## Re-sent requests

A request whose reply is lost with a card is applied twice. That gave four wrong results:

1. A write restored a verdict that its reader had deleted, for the next datagram to read.
2. A write replaced the next datagram's verdict.
3. A deletion removed the next datagram's verdict.
4. The deletion that probes for a duplicate answered that there was no record, having deleted it.

| Option | Result |
|---|---|
| Never send these requests again | Not built: a failover would drop fragments of saved connections. |
| The writer deletes its record after a re-send | Not built: it cannot know whether the reader has come. |
| Unique keys for each datagram | Not built: a later fragment has nothing but the identifier. |
| A deletion keeps the record, which remembers the nonces of its latest changes | Chosen. |

The nonce travels above the verdict in `sequence`, and the history in `max_ack`, which is replicated
already, so no format changed. Its 64 bits hold three nonces of 21 bits. One nonce fixes only case 1
or 4, and two miss case 2. Only a re-sent request is compared, so a coincidence cannot affect any
other. An unbounded history would need memory outside the table, and its own replication.

The price is a record for 2 s after every gap, which `connection_count` includes. A read that timed
out used to delete any record that it found, as it could only be expired. It now checks that.

With the comparison disabled, all three unit tests fail, but the cluster test fails only 1 run in 8:
the kill must fall between a write and its reply. With it, 20 of 20 runs pass.

A read that moves to another owner or interface card waits anew, and the same event may have delayed
its write. The simulator allowed every read two waits, and failed a seed in which an orphan had both
moves. It now allows one wait, and another for each kind of move that occurred.

## Costs

A datagram of n fragments that is complete within the hold time costs one request, where it cost
n + 1 and a replicated record. Each gap, in time or between clients, costs a write, a read and a
deletion, and 2 ms of latency. The hold time is the spacing of full-size fragments at 6 Mbit/s; no
other value was measured, and no verdict depends on it.

## Checksums

The first fragment waits only briefly for its datagram, to keep its connection's order, so
[not every fragmented datagram is verified](../bugs/fragments/fragments-are-not-reassembled.md). TCP segments without SYN, FIN or
RST are not verified: they are most of the bytes, and neither create nor close a record.

## Later fragments overtook their first

The bridge's test of reused identifiers once delivered all 15,000 fragments, but only 4,999 of 5,000 datagrams. A first fragment waited for an earlier frame of its flow, while its later
fragments, which had no flow, left at once. Linux discards a partial datagram after 64 other fragments from its source. With the bridge and the cards stopped at random for up to 40 ms:

| | Runs with failed reassemblies | Datagrams lost by that, of 5,000 |
|---|---|---|
| Before | 12 of 12 | 36 to 246 |
| Before, with `ipfrag_max_dist=0` at the receiver | 0 of 12 | 0 |
| **A later fragment joins the flow of the pending one that it continues** | 0 of 96 | 0 |

Only a contiguous fragment joins, and only while its predecessor is pending, because an orphan would delay the flow for 500 ms. The table has 255 slots per thread, and a collision only loses the order.
In a sixth of the later runs, with 24 clusters at once, whole datagrams timed out or were refused. In those that were examined, the stops had caused several suspicions.
