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

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Creating and loading

```sh
flowring conntrack -I -t 3600 -p tcp -s 100.64.0.1 -d 203.0.113.1 --sport 40000 --dport 443 --state ESTABLISHED
ssh old-firewall conntrack -L | flowring conntrack --load-file -
```

`-I` and `-A` need a tuple as `-G` does, `-t SECONDS`, and `--state` for TCP and SCTP. `-u SEEN_REPLY`
marks the flow as replied. GRE takes `--srckey` and `--dstkey`.

`--load-file` reads, in any mix, the `-A` and `-I` lines of `-o save`, the plain and extended listings
of Linux and of every Flowring release, the output of `-L --json`, and `/proc/net/nf_conntrack`. It skips empty lines, `#`
comments and a listing's summary. cutover.md has the procedures that use it.

- The policy decides each record's original direction as `ct state new`. A record counts as created
  once its owner and its replica have it.
- Until its next packet, the record times out after the listed time, which is cut to its state's
  timeout, also to one that is lowered later. From a cut on, the record
  counts as idle and follows every change of that timeout.
- `LAST_ACK` and `TIME_WAIT` count as closed, and `FIN_WAIT` and `CLOSE_WAIT` as half-closed. A listing does not say who closed, so a half-closed
  record gets the short timeout only after a FIN from each side, or a verified RST: one FIN may be a retransmission.
- An assured `CLOSE` with a time above both `tcp_closed_timeout_ms` and 10 s is an open connection that has survived a wrong RST.
  While that setting exceeds 10 s, other `CLOSE` records are therefore listed without `[ASSURED]`.
- `-I` keeps a record that exists. After a failover, that can be the record of its own first attempt. Otherwise the table below applies, so a load can be repeated, also with a
  newer listing and under traffic. A longer time prolongs a record that is kept, if the states are equal.
- A loaded record learns sequence numbers from the next acknowledgements, and SCTP tags from the next
  data or heartbeats. Until then an RST, ABORT or SHUTDOWN passes and ends no open connection.
- A line is rejected if it is invalid or shows NAT, if the policy denies it, or if there is no room.
  So is a last line without a line feed, unless it is JSON, because the file may be truncated.
- A file without a record succeeds with a warning, because a failed export looks like an empty table.
  The other lines are still loaded. The command prints ten of the reasons with their line numbers.
- Up to eight threads load blocks of 1 MiB, so lines take effect in no particular order. On an AMD EPYC, a thread parses 1.8 M lines of
  a listing a second, or 1.4 M of `-o save`. The service cards may be slower: `bench/conntrack.py --only-loads` times a whole load.

| Existing record | A line replaces it if the line has |
|---|---|
| From a load, with no handshake or closing packet since; open | An open connection in the opposite direction |
| The same, but opening, closing or closed | The opposite direction, another of these four phases, or a later step of the handshake |
| A handshake that the cluster has seen | The established connection in the same direction. The record keeps its devices. |
| Any other unreplied record | A replied connection that is not closed |

A closed or half-closed TCP record from a load may already have a successor. So the server's SYN-ACK restarts it, and after one side's FIN
the line of an open connection still replaces it, as a half-closed one. After the client's ACK, a `SYN_RECV` line is stored as established.

#### Devices of loaded records

Every record has devices, by which this and each later policy decide it. It gets the first of:

1. Those of its line. Listings of Linux, and of Flowring up to 0.3.0, have none.
2. `--iifname`, `--iifgroup`, `--oifname` and `--oifgroup`. With `--input-sources`, a connection from any other source has them swapped.
3. Devices that equal no name and no group. The default policy admits those, but a rule such as `iifname "inside" accept` does not,
   so a policy that depends on it rejects the line, or ends the connection if it is loaded later.

For `flowring bridge inside outside`, with the subscribers inside:

```sh
flowring conntrack --load-file connections.txt --iifname inside --iifgroup 1 --oifname outside --oifgroup 2 \
    --input-sources 100.64.0.0/10,2001:db8:1000::/36
```

With more than two devices, load once for each, with a filter such as `-s 10.1.0.0/16`. The device options themselves are no filters, so the other operations reject them.
A repeated load with devices corrects those of a loaded record, until a handshake or closing packet has reached it.

A connection that opened with an IPv6 authentication header is listed with `ah=1` after its devices, and loads as such.
Other listings do not show that header. If the policy admits a connection only as `meta l4proto ah`, append `ah=1` to its line.

#### Dry run

`--load-file FILE --dry-run` reports the lines that a load would reject, with the same messages and exit code, and changes nothing. It uses the running cluster's policy.
With `--policy FILE` it uses that file, and needs no cluster. It does not check the capacity.

```console
$ flowring conntrack --load-file connections.txt --dry-run --policy policy.nft
connections.txt:7: the policy denies the record's original direction with iifname=guest oifname=outside
flowring conntrack: 1999 flow entries would be loaded, and 1 rejected.
```

### Mid-stream pickup

```sh
flowring settings set tcp_pickup_duration_ms=600000
```

For that time, as under Linux's `nf_conntrack_tcp_loose=1`, a TCP segment with ACK and no SYN, FIN or RST
is `ct state new` if it has no record. If the policy accepts it, its sender becomes the connection's
client. The default is 0, which is off.

- Only a side that may open the connection can revive it. A download whose receiver has nothing to
  acknowledge stays stalled, as does a connection that is idle for the whole time.
- Until the other side answers, the record is listed as `ESTABLISHED` and `[UNREPLIED]`, counts towards
  the unconfirmed quota, and has `tcp_picked_up_timeout_ms`. Its client's RST ends it.
- Each card ends the pickup by its own clock, also without a controller, and the leader then resets the
  setting to 0. A card that starts before that reset counts the time from its start.
- A different value starts the time again, and 0 ends it. Records that were picked up remain.
- A settings file never starts it: `settings load` and `up --settings` skip any value but 0, with a warning.

`tests/cluster/test_cutover.py` runs all three procedures under TCP transfers. Its option
`--old-executable` names the release to upgrade from. `test_upgrade.py` follows these steps from stored files of 0.3.0.
