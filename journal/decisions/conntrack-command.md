# Listing 150 million records without disturbing the cards

`flowring conntrack -L` must print each record once, in bounded memory, while partitions move and
cards fail, and a card may stop deciding packets for only tens of microseconds. Timings are from a
32-vCPU machine with a load average of 30 to 90 from other work, so they are only indications. The
table had 20 M connections (70% IPv6) on 4 service cards.

## The unit of a scan

| Option | Why or why not |
|---|---|
| A slot index as the cursor | Not built. A resize, a backward-shift deletion or a new owner reorders slots. |
| Snapshot one partition per step | Not built. At 150 M a partition has 2,300 records: about 100 µs at the measured 50 ns each, and a 110 KB reply that the card must keep across messages. |
| **A hash position as the cursor** | Chosen. |

The table's home slot ascends with the low 16 bits of the hash, so any range of hashes is one run
of slots, in a table of any size, on any card. A request says "from here", and the reply says "up
to there" and fits one message. The card keeps nothing. A lost, late or repeated reply is harmless,
because only a reply that starts at the cursor advances it. A card answers only with a lease and a
complete copy, as for a miss.

Cards were busy for 1.0 s in all during a listing, or about 11 µs per step of 240 records. In the
one quiet period, at 1 M packets/s, verdict latency was p50 6 µs and p99 52 to 65 µs during
listings; p50 without one was 6 µs too. Other runs, with or without a listing, had a p99 of
milliseconds from the machine's load, so the effect on the tail is still to be measured.

## Finding the owners

The first plan was to fetch assignments from the controller's HTTP API. Instead, each reply names
the owner of the next position, and an interface card supplies the addresses. The reader needs no
assignment table, and works with every controller down.

The simulator found a wrong guess here: "any card's redirect leads to the owner". A former owner
that is cut off from the log, but not from the reader, rightly refused to answer and then named
itself forever. The reader now asks a random card after such a redirect, and changes its interface
card every 5 s for the same reason.

## Formatting is the bottleneck

Three alternating runs each, to /dev/null unless stated:

| Variant | Time for 21 M records |
|---|---|
| No output (a filter that matches nothing; one run, 20 M) | 0.24 s |
| Addresses by `inet_ntop`, once each | 15.3 to 18.4 s |
| **Addresses by `std::to_chars`** | 1.8 to 3.0 s |
| The same, with branch-free hexadecimal by `pdep` | 1.9 to 2.9 s; no gain, removed |
| Into `wc -l` through a 64 KiB pipe | 4.7 to 5.8 s |
| The same with a 1 MiB pipe | 4.6 to 5.8 s; no gain, not kept |

That is 7 to 11 M records/s in 22 MiB resident; 150 M would take 14 to 21 s (an extrapolation).
A pipe already costs more than the formatting, so more formatting threads would gain little.

## Deleting

Deleting by filter on the owner would need its own output commit, and a repair would lose the list
of what was deleted. The reader instead sends `kDeleteRecord` through the client library, which
already has all of that. `-F` deleted 21 M records in 9.7 s with 512 deletions outstanding.

## Events

Every create, change and delete of an owner passes `Replicator::write_entry`, and no backfill does,
so one null check there gives "nothing for a move". Two cases needed care: after a repair the
owner rewrites unchanged records (no event), and one write can replace a connection by the next on
its tuple (two events). Holding events until the replica acknowledges would not make them exact,
since a crash loses the held ones, so they are sent at once and a card's death is reported as a gap.

## Checking the tests

Removing the lease check, the position check or the expiry check made a simulated test fail.
Removing the check for a complete copy, or for an unchanged rewrite, did not, so each got a test.

## The exit code of `-E` after a gap

It stays 0. conntrack(8) warns about lost events, continues, and exits with 0 at SIGINT or SIGTERM, and the manual has always promised its exit codes.
The stream has no end at which it could be complete, each gap is reported on standard error, and a code of 1 would mark a routine stop of a service as failed.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Filters

A record must match every filter. The cards evaluate them.

| Option | Matches |
|---|---|
| `-s`, `--src`, `-d`, `--dst` | `ADDRESS[/PREFIX]` of the original direction; `--mask-src` and `--mask-dst` add a mask |
| `-r`, `--reply-src`, `-q`, `--reply-dst` | The same of the reply direction |
| `--address-file FILE` | One of the file's addresses or prefixes at either end; only with `-L` and `-D` |
| `-f`, `--family` | `ipv4` or `ipv6` |
| `-p`, `--proto` | `tcp`, `udp`, `icmp`, `icmpv6`, `sctp`, `gre`, another name in `/etc/protocols`, or a number. `mptcp` means `tcp` |
| `--sport`, `--dport`, `--reply-port-src`, `--reply-port-dst` | A port; needs `-p tcp`, `udp` or `sctp` |
| `--srckey`, `--dstkey`, `--reply-key-src`, `--reply-key-dst` | A key; needs `-p gre` |
| `--icmp-type`, `--icmp-code`, `--icmp-id`, and `--icmpv6-…` | The request; needs `-p icmp` or `icmpv6` |
| `--state` | With `-p tcp`: `SYN_SENT`, `SYN_SENT2` (or `LISTEN`), `SYN_RECV`, `ESTABLISHED`, `FIN_WAIT`, `CLOSE_WAIT`, `LAST_ACK`, `TIME_WAIT` or `CLOSE`. With `-p sctp`: `CLOSED`, `COOKIE_WAIT`, `COOKIE_ECHOED`, `ESTABLISHED`, `SHUTDOWN_SENT`, `SHUTDOWN_RECD`, `SHUTDOWN_ACK_SENT` or `HEARTBEAT_SENT` |
| `-u`, `--status` | A list of `ASSURED`, `SEEN_REPLY`, `UNREPLIED` and `UNSET`. No record has `EXPECTED`, `FIXED_TIMEOUT` or `OFFLOAD` |
| `-w`, `--zone` | The zone |
| `-m`, `--mark` | Every record has the mark 0 |

### Output

`-o` takes a list of `extended` (adds the family), `id` (adds a hash of the tuple), `timestamp` (when the command received an event),
`save` (the options that recreate the record, here or in Linux) and `json`. `--json` is the same as
`-o json`, and prints one object per line:

```json
{"family":"ipv4","protocol":"tcp","source_address":"100.64.0.1","destination_address":"203.0.113.1","protocol_number":6,"source_port":40000,"destination_port":443,"state":"ESTABLISHED","zone":0,"timeout_s":7439,"replied":true,"assured":true}
```

ICMP has `icmp_type`, `icmp_code` and `icmp_id` in place of ports. `-E` adds `event` and, on
request, `timestamp`. `-G` adds `owner`, `replicas`, `rule_line` and `rule`, and `rule_file` for an included file.

A record that has devices ends with those of its original direction, in JSON as members of the same names, and in `-o save` after `#`.
Events have none. In a name, `%XX` stands for a space, one of `"%=\`, or a byte that is not printable ASCII.

```
udp      17 29 src=100.64.0.1 ... dport=5000 mark=0 use=1 iifname=inside iifgroup=1 oifname=outside oifgroup=2
```

In `-S`, `cpu` is the card id. The others count verdicts: `found` is accept/established, `insert`
is accept/new, `invalid` is drop/invalid plus drop/unknown, `drop` is refused and `error` is
timeout. The remaining fields are 0.

### Listing and deleting

- A connection that exists throughout a listing appears exactly once, also while cards join, leave
  or fail. One that opens or ends meanwhile appears at most once. The order is arbitrary.
- A listing refreshes no timer, and omits records that have expired or that the policy now denies.
  In its last `max_hold_ms` a record is listed with 0 s, and loading that line does not prolong it.
- Memory is bounded, and a blocked pipe pauses the scan. Cards keep no state for it.
- A card reads about 240 records between two batches of packets, with at most 20% of a core while it
  has traffic.
- If a partition has no complete owner for 30 s, the command says that its result is incomplete and
  exits with 1.
- `-D` and `-F` list, then delete by tuple, as conntrack(8) does. A connection that reuses the tuple
  in between is deleted too. A UDP flow that the policy admits returns with its next packet.

### Events

```sh
flowring conntrack -E -e NEW,DESTROY -s 100.64.0.0/10 -o timestamp
```

The command prints `listening on every service card` to standard error once every card has its
subscription, and subscribes to cards that join.

| Event | When |
|---|---|
| `NEW` | A record is created. Reuse of a tuple gives `DESTROY`, then `NEW`. |
| `UPDATE` | The first reply is seen, or the TCP or SCTP state changes, except to `CLOSE_WAIT`. |
| `DESTROY` | A record is deleted. For expiry and policy changes that can be about 10 s late. |

Moves and failovers give no event. Events of one card are in order. They are sent when the owner
writes, without waiting for the replica, so those of the moments before a failover can be repeated
by the new owner.

No verdict waits for a reader. Events that exceed `--buffer-size` (16 MB, at 48 bytes each) or a
card's link are discarded, and the summary says `N flow events have been missed`. Where the number
is unknown, a warning names the card at once: it stopped, it wrote records before it had the
subscription, or it dropped a reader that was silent for 10 s. The flow log keeps each `DESTROY` until it is written.

### Differences from conntrack(8)

- There is no `-U`, no table but `conntrack`, and no NAT, label, accounting or XML output. Addresses
  are numeric.
- `mark=0 use=1` is constant. Loading ignores marks, labels and SCTP tags, and `-o save` prints the
  tags as 0. A file cannot contain `-D`, `-U` or `-F`.
- A connection that only one side has closed is never shown as `LAST_ACK` or `TIME_WAIT`, which Linux does after a retransmitted FIN. It stays `CLOSE_WAIT`.
- A loaded TCP record is replied in every state but `SYN_SENT` and `CLOSE`.
- A replied flow other than TCP or SCTP is `[ASSURED]` at once, unless it is ICMP, or UDP to port 53 that has not lasted 2 s. The flag is
  informational, since no record is ever evicted.

`bench/conntrack.py` times each operation, and the verdict latency beside it.
