# Entering a live path without ending its connections

## Problem

An empty cluster drops every TCP segment in mid-stream. Putting the bridge into a live path, or an upgrade
across wire versions, therefore ended every connection. The cutover tests still show that first: they start
the bridge without records and wait for its `drop unknown`.

## Loading

A load is a descriptor, `kLoadRecord`, so it gets steering, the policy, admission, output commit and
failover from the packet path. A bulk message to the cards was not built, since it would need all of those again.

The descriptor has 32 spare bits, which hold the state, two flags and the remaining seconds. There is no room
for SCTP's tags, which only Linux's `-o save` has anyway.

| A loaded association | Why or why not |
|---|---|
| Accepts any tag until a heartbeat | A busy path sends no heartbeats, so it would never be checked, and never close. |
| Drops data until a heartbeat, as Linux does with the tag 0 | An outage of up to one heartbeat interval. |
| **Learns each tag from the first payload** | Chosen. A stray first packet is repaired by the next heartbeat exchange. |

A large table takes about a minute to load, so the procedure loads twice: before and after the switch. The first
plan, "never touch an existing record", would have kept the first listing's `SYN_SENT` and its shorter times.
"Always replace" would reopen connections that closed after the switch. So a load only confirms or prolongs.

## Speed

5 M records of the `mobile` mix from a file into 4 service cards, on a 32-vCPU AMD EPYC that ran nothing
else. Three alternating runs, in M records/s, from the start of the command to its exit:

| Threads | Outstanding per thread | Plain listing | `-o save` |
|---|---|---|---|
| 1 | 4,096 | 0.80, 0.69, 0.72 | 0.88, 0.73, 0.83 |
| 4 | 4,096 | 2.81, 2.43, 2.53 | 2.92, 2.47, 2.61 |
| **4** | **512** | 3.10, 2.66, 2.73 | 3.11, 2.79, 2.66 |

The guess was that one thread would reach 2 M/s and that the round trip to the replica would need a deep
window. Both were wrong. A thread takes 1.3 µs per record and the rate grows almost linearly with threads, so
the command is the limit and the cards are not. The window is now that of deletions. Each thread has its own
client and takes the next block of the file, which needs no queue between threads. More threads were not
measured, and the parser was not profiled; record-command-speed.md later did both.

## Pickup

| Where the time is kept | Why or why not |
|---|---|
| A wall-clock deadline in the log | No other rule depends on wall clocks. |
| An option of the bridge | Every restart would turn it on again, and other clients would lack it. |
| Only in the leader | Pickup would stay on while no controller runs. |
| **In each card, and the leader resets the setting** | Chosen. |

A picked-up record in `ESTABLISHED` would let an ACK flood bypass the unconfirmed quota, with a timeout of
two hours. It therefore has the state of an unreplied flow until the other side answers, and is only listed
as `ESTABLISHED`.

The bridge does not verify the checksum of TCP data, so a corrupt ACK created a record. Verifying it always
would read every payload, and deleting the record after its verdict would let packets find it meanwhile. The
clients' view of the cluster now says whether pickup is on, and only then do they verify data.

Picking up from the server's side, if the policy admits the reverse direction, would also revive a download
whose receiver is silent. It would let any outside host reach any subscriber with an ACK, so it was not built.
