# Idle timers across a failover

## Problem

A packet that changes no state is not replicated, so a replica does not know a record's age, and a repair
restarted every timer. The repaired partitions then expired nothing for one timeout, and the card that
returned got all of them. The [audit](audit.md) found it 24% above the mean, and about twice the mean in a
flood. Failovers that recurred within the flood's timeout filled the quota. A record may expire late, but
never early.

## Options

| Option | Outcome |
|---|---|
| Send ages in the background | Wrong. Any record may have had a packet just before the crash, so all timers must still restart. |
| Replicate a record's first packet in each eighth of its timeout | 54 M active UDP connections would add 3.6 M writes a second (computed). |
| Exempt inherited records from the quota | Built earlier. It postpones the refusals, and does nothing for the balance. |
| **Mark the records whose age the replica knows** | Below. |

`kExactAgeFlag` is replicated, and says that no packet has restarted the timer since the last write. A repair
leaves such a record's age alone. Its next packet clears the flag, which is a write, so the verdict waits for
the replica.

- Unconfirmed, closed and DNS records get the flag with the write that changes their state, at no cost. A
  retransmitted SYN costs one write, and further ones none.
- The expiry sweep sets it on a record that has been idle for 1/8 of its timeout. That is one more write for
  each QUIC connection that ends.
- That threshold alone would make most UDP packets of a nearly idle cluster wait for the replica: at 1 M
  packets/s, each of 50 M connections is silent for about a minute. So the record must also have been idle for
  1/8 of the mean lifetime of a record, which the sweep derives from its deletions. Where few records end, few
  can be prolonged.

The first version replicated the second of two DNS queries on one tuple, which an existing test caught. A
packet in the same millisecond now keeps the flag.

## Result

6 + 2 cards, 50,000 connections, 15,000 new a second and a flood of 150,000 a second, with timeouts of 3 to
8 s. One card is killed four times, 4 s apart, and restarted after 2 s. The new version also has the
admission changes of [fair-admission.md](fair-admission.md), which act on neither timers nor expiry.

| Flood | Fullest card above the mean: before | After | Legitimate connections refused: before | After |
|---|---|---|---|---|
| UDP | 95% | 11.1% | 2,858 | 0 |
| UDP | 90% | 9.8% | 3,060 | 0 |
| Few sources | 89% | 10.4% | 3,218 | 0 |

Without the write that clears the flag, 20 of the first 140 simulator seeds fail (mutation `exact_age_write`).

## A burst that falls idle

The second audit found a host 55% above the mean, which had been cut off after a burst of connections fell idle.
The mean lifetime reveals such a burst only as it expires, so the sweep may mark none of it. It now marks every
record at half of its timeout, which halves the longest extension. That is tested in simulated time only; the
audit's run was not repeated.

The rest is inherent. An unmarked record may have had a packet just before the crash, so it must outlive its
equals on other cards, and when those were nearly all records, the ratio to the mean is unbounded. Marking earlier
makes the next packet of every briefly idle connection wait for the replica.

Wrong guess: that timers also explained the excess of a card that returns during a flood. A flood's records keep
their age. The cause was [admission](fair-admission.md#the-heavy-count-follows-the-partitions).

## The sweep

The scan now builds a mask of 64 slots without branches, checks the lease once per table and step, and takes
at least 512 slots a step, whose deletions share a message. In one profile of 24 cards on 8 cores that deleted
0.5 M records a second, it took 1.2% of the service cores. It was not timed against the old scan.

## A card 18% above its share

The third [audit](audit.md) saw this after two crashes, and its recording had every card's status. Wrong guesses: a load
shift, or restarted timers alone. All seven cards had equal partitions, within 1%. What differed was the records per
partition, from 0.91 to 1.18 of the mean.

Earlier in that run the same card had a weight of 0.1, and only 0.65 of the others' records per partition. Its tables
were small, so its sweep took about 1 s, and theirs up to 10 s. With timeouts of 4 to 12 s, a third of a large card's records had
therefore expired and awaited the sweep. The card then took ten times the partitions. One that arrives just behind the
cursor waits for a second pass.

| Option | Outcome |
|---|---|
| Tie the pass to a timeout setting | Not built: DNS-heavy traffic has short lifetimes under the default settings too |
| Tie it to the mean lifetime | Not built: that estimate is a pass old, and too high on a card that grows |
| Omit expired records from a backfill | Not built: the new owner would be that much below the others, and a repair must keep them |
| **Run faster while over 1/8 of the swept records have expired** | `SweepPacer`. It allows 10 M slots or 200,000 deletions a second, so a mass expiry stays paced. |

4 + 1 cards with the audit's timeouts and 200,000 connections a second; one card is added, then two are killed and
restarted. The runs alternated. The new version has other changes too, none to expiry.

| | Before | After |
|---|---|---|
| Fullest card above the mean | 7%, 8%, 8% | 5%, 4%, 7% |
| Records | 2.6-2.7 M | 1.8 M |

That reproduces the expired third, but not the 18%, which took a tenfold change of weight. **A gain in balance is therefore
likely, not established.** The timers that a repair restarts still add their part.

## A bound for every traffic mix

The mean lifetime was a mistake. With 200,000 UDP connections that fell idle together, and a timeout of 120 s, a crash
after 50 s let inbound packets pass after 170 s, and two crashes after 220 s. The fullest card was 47 to 71% above the mean.

| Cause | Change |
|---|---|
| Few records had ended, so none was marked before half of its timeout | The sweep marks at an eighth, always |
| A restarted timer counted as activity, so each failover restarted it again | `kRestartedTimerFlag` travels with the record, and the next pass marks it. A time per partition would not do: the returning card takes the partition before that pass |
| A merge from a retired copy restarted all timers | It keeps exact ages, except after a rollback |
| The last reachable card expired nothing, and restarted all timers when it got a replica | It treats an expired record as absent, and marks it locally so that no failover revives it |

The price is the one that the mean lifetime avoided: a UDP packet after 15 s of silence waits for the replica, and
causes two writes. The sweep writes a record at most once per idle period, or twice for TCP
([RST validation](reset-validation.md)). It marks nothing before a repair's backfill, and its mask now skips
steady records that have been idle for under 10 s.

After the change, with one crash and with two, packets passed at 117 s and were dropped at 123 s. The fullest card was
at most 1.1% above the mean.

The simulator's new expiry check failed 2 of 100,000 seeds. In one that was traced, a re-sent packet's write waited 124 ms for a
paused replica, which was then promoted. Cards share no clock, so an age does not advance in transit; the check now allows that.
A later seed found a real fault: a replica noted the end of rule 3's wait, and restarted its timers from that time once a
planned move made it the owner. Only an owner notes it now.
