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
