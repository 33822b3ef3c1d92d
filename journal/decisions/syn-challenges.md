# Telling a flooded server's real clients from spoofed ones

## Problem

A heavy destination's SYNs were all refused. That protected the table and every other destination,
and completed the attack: at 160,000 spoofed SYNs a second, 1 of 100 Linux clients reached the server
through the bridge, and behind Linux's `synproxy` all did. A SYN proxy rewrites the sequence numbers
of every later packet, which a library that only returns verdicts cannot do.

## Options

Two designs change no later packet.

- **Cookie.** The client library answers the SYN with a SYN-ACK whose acknowledgement number is a
  keyed function of the tuple. It is wrong, so a real client returns it as the sequence number of an
  RST (RFC 9293, 3.10.7.3), and the owner lets that tuple's next SYN pass.
- **Retransmission.** The owner remembers refused tuples, and lets one pass that returns 0.7 to 8 s
  later. It needs no reply.

`flowring generate --syn-flood-rate 200k --flood-client-rate 400 --warm-up 4 --duration 8` on 3 + 2
cards with a capacity of 1 M, on a shared machine, one run each. The cells have the share of 2,001
real clients that connected within 3 s, and their median time, of which 40 ms are round trips. The
`repeated` flood sends each SYN again after 1 s.

| Design | `max_challenge_rate` | Spoofed | Repeated | Replies a second |
|---|---|---|---|---|
| Neither (before) | 0 | 0% | 12% | 0 |
| Cookie alone | 10 M | 100%, 51 ms | 100%, 55 ms | One for each SYN |
| Cookie alone | 20,000 | 23% | 31% | 20,000 |
| Retransmission alone | 0 | 100%, 1,023 ms | 0% | 0 |
| **Both** | **10 M** | **100%, 57 ms** | **100%, 52 ms** | 100,000; one for each SYN |
| Both | 400,000 | 100%, 1,023 ms | 100%, 52 ms | 4,000; one for each SYN |
| Both | 20,000 | 100%, 1,023 ms | 77% | 200; 20,000 |

A bound below the flood's rate defeats the cookie, because the bound cannot tell which SYNs are real
either. Repeating defeats the retransmission test. The generator's clients precede the flood in a
worker's cycle, so the partial shares are higher than chance.

So both are on. The cookie covers the flood that repeats. The retransmission covers programs that send
no replies, clients behind a firewall that discards the wrong SYN-ACK, and floods beyond the bound.
`max_challenge_rate=0` and `admit_retransmitted_syns=0` leave either alone.

A challenge goes to a third party whose address was spoofed, and costs the owner a policy evaluation.
While retransmissions admit everyone, it only saves a second, so the rate is a hundredth of the bound.
A card uses the whole rate for 4 s after it has had to refuse a retransmitted SYN.

Rejected by argument: challenging only retransmitted SYNs. It needs a third SYN, which Windows and
Linux before 6.5 send after 3 s.

## Decisions

**A proof has its own allowance.** Connections admitted by each proof count in the sketch as one more
address of their destination, with the usual threshold and the usual credit for a confirmation. A
repeated flood makes its key heavy and leaves the cookie's key alone. Such a flood can also keep its
records alive, so retransmissions stop at half of the quota's reserve. A heavy source gets neither proof.

**A confirmation is credited to a proof's key only if the history has that admission.** Crediting
every confirmation would drive the keys of popular servers far below zero, and a flood that shared
one counter with such a key would never become heavy.

**The history** is a table of 64-byte buckets, each a queue of 16 entries of 4 bytes: 22 bits of
fingerprint, the event, and the time in ticks of 67 ms. A lookup is one prefetched line and two
comparisons. An unknown tuple matches with a probability of 4e-6, which at 10 M SYN/s is 38 a
second, against an allowance of about 1,000. A Bloom filter was rejected because it needs a
generation for each age and a cache miss for each. Refused tuples enter at a limited rate, which gives entries a mean life of 2.2 s.
So a larger flood displaces only its excess: a quarter of the tuples survive at four times the rated load, where
a plain queue would keep almost none. Challenges then get their whole rate.

The first version instead kept a full bucket's entries that were younger than 1.3 s. It passed every short
test, and lost 8 to 10% of the real clients about 20 s into a flood. I blamed a failover that came just
before. The tick wraps after 17 s, so at the flood rate that recycles the table in that time, old entries looked new and blocked
their buckets. Now no decision depends on the age of another tuple's entry.

A history of over 2 MiB is made resident when the card starts. Touching 8 MiB took 6 to 15 ms, which every card would
spend in the first moment of a flood.

**Nothing is replicated.** The cookie depends only on the cluster's key and the tuple, so any bridge
issues it and any owner verifies it. A failover loses a card's history, which costs the clients of the
last second one more SYN. Replicating it would put a write on every spoofed SYN.

**The cookie has no time.** Members' clocks are not synchronized, and a verdict is one byte, so the
owner cannot supply one. A cookie proves that its sender once received a packet for this tuple. Whoever
could collect one could also answer a fresh challenge, and the source's own limit still applies.

**The RST keeps its usual verdict,** normally `drop unknown`. The owner only looks at it on the way, so the
connection model and its checker are unchanged.

**A challenge is a refusal.** Its byte is 0x50 plus the refusal's reason, `get_action()` returns
`refused`, and the library returns the plain refusal until the program calls `enable_replies()`. So
rule 14 and all counts hold as they were. The opt-in is a method, because a new field of
`ClientOptions` would be read from the padding of programs that were built earlier.

## Cost

Instructions of the service cards under callgrind, from `service_card_benchmark --no-arena --partitions 256
--service-cards 3 --interface-cards 1`, before and after this change and [the scopes](refusal-scopes.md).

| Load without a flood | Before | After |
|---|---|---|
| `first-packets` | 723.2 M | 723.7 M (+0.06%) |
| `short-tcp` | 441.3 M | 441.7 M (+0.08%) |
| `mobile` | 295.3 M | 295.4 M (+0.06%) |

The steady path is unchanged. A chunk of up to 512 lookups compares one more time.

| For each refused SYN of 1.5 M a second, with all of the card's other work | Instructions |
|---|---|
| Before | 397 |
| Spoofed; a fifteenth is challenged | 760 at first, then 677 |
| Repeated; all are challenged | 2,317 at first, then 1,656 |

A challenged SYN takes the usual path through the policy and its limits. The second figures let it skip the sketch
and the sample while its destination is cached as heavy, and inline the keys. Evaluating the policy
inside the flood filter would save more, but would be a third place that decides a first packet.

## With Linux

The bridge between two namespaces, a capacity of 100,000 and 20,000 spoofed SYNs a second: 300 of 300
Linux clients got the server's byte within 3 s, with retransmissions alone and with both.

## T9

`bench/run.py T9 --duration 20 --warm-up 5 --variant-duration 10 --flood-kind spoofed repeated spoofed+kill` at f9450183 on
an idle 32-vCPU EPYC guest: 48 + 12 cards, 150 M connections, 84 M packets/s, 2,000 real clients a second. One run, without
the published warm-up of 130 s.

| Flood | Connected within 3 s | Median | Challenges a second | p99 of saved packets, and before the flood |
|---|---|---|---|---|
| Spoofed, 5 M/s | 100.00% | 1,023 ms | 100,000 | 2.5 ms, 1.6 ms |
| Spoofed, 10 M/s | 100.00% | 1,023 ms | 100,000 | 3.0 ms, 1.3 ms |
| Repeated, 10 M/s | **86.29%** | 57 ms | 8.9 M | **18.6 ms**, 0.9 ms |
| Spoofed, 10 M/s, a card killed | 99.81% | 1,032 ms | 100,000 | **104 ms**, 1.0 ms |

The p99 misses its limit of twice the one before at 10 M/s (2.28 times). The previous release was not run beside it, so
how much of that and of the 104 ms is new is unknown. At 10 M/s, 5 other connections of 11 M were refused, which T9 allows, but
the driver reports the run as invalid for it.

The repeated flood has two probable causes, neither isolated. In its first second it looks like an ordinary flood and gets a hundredth of
the rate, so those clients need a third SYN; that second is a seventh of the clients of this short stage. And its rate equals
`max_challenge_rate`. On 8 + 3 cards of a busy machine, where the challenges already had their full rate,
99.68% connected in a repeated flood of 4.7 M/s.

An earlier run, before the history's fix, had a starved host (733 s of vCPU waits, 7 suspicions), and gave 99.5, 94.7, 84.4 and 89.7%.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### SYN floods

When a destination is heavy, a SYN from a source that is not heavy can still prove that its address is real. There is nothing to turn on.

| Proof | What happens | Delay |
|---|---|---|
| Cookie | The bridge, or a program that opts in, answers with a *challenge*: a SYN-ACK whose acknowledgement number is a keyed cookie. That number is wrong, so the client returns it in an RST, and then repeats its SYN. | Linux: a round trip and about 10 ms. Others: their retransmission timeout. |
| Retransmission | The same tuple was refused 0.7 to 8 s earlier. | 1 s |

A proof creates no record. It lets the next SYN take the usual path, with the policy and a saved record, and no later packet is rewritten.
Only SYNs that the policy accepts are challenged, and a challenge is never longer than its SYN.

While retransmissions suffice, the cluster sends at most a hundredth of `max_challenge_rate`. Challenges get the whole rate if a flood
repeats its SYNs, which makes that proof heavy too, or is more than a card can remember.

Any bridge can issue a cookie and any card can verify it, so asymmetric paths do not matter. A card remembers tuples in a fixed 2 to 16 MiB, which follow
its record limit; each 2 MiB serves 230,000 SYNs a second. After a failover, the clients that were waiting need one more SYN.

`status` and the dashboard show the warning `syn_flood`. The metrics are `flowring_card_syn_challenges_total`,
`flowring_card_cookie_admissions_total` and `flowring_card_retransmission_admissions_total`. Elsewhere a challenge counts as `refused`.
