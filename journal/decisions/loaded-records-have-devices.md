# Every loaded record has devices

## Problem

A listing had no devices, so a loaded record had an unknown path until its client sent a packet. That took a search of the policy
on all paths, path ids that meant "denied there", and six branches of the tracker ([history](../bugs/loads/policy-load-misjudges-loaded-records.md)).
Three wrong answers remained, and no rule could remove them: the record of a silent denied connection equals that of a silent permitted one.

It did not even help an upgrade. The load itself evaluated the policy without devices, so under `iifname "inside" accept` the
changelog's own steps rejected every record, after `down` had discarded the table.

## Decision

A record gets its devices when it is loaded, and is an ordinary record from then on.

| For a line without devices | Verdict |
|---|---|
| Keep the unknown path | The three wrong answers stay. |
| Path 0, and take the devices of the client's next permitted packet | Needs a mark that tells it from the record of a client that names none, and a forged packet chooses the devices. It is the unknown path again. |
| Refuse it unless the operator gives devices or `--no-devices` | Breaks every cutover script, also under policies without device rules. |
| **The command's device options, or else path 0 if the policy admits it there** | Chosen. A denial names the options. |

The cost: a later policy that accepts only on named devices ends the records that were loaded on path 0, as it ends those of a client
that names none. A repeated load with devices prevents that, because a later listing takes precedence over an earlier one.

Deleted with the unknown path: `Policy::evaluate_on_any_path` with its bit vector and its limit of 16 jumps, the denied path ids, and one write
and a policy evaluation per packet for each loaded connection. A loaded record now reaches the steady path at its first packet.

## Devices in listings

| Question | Choice |
|---|---|
| How a reader learns the names | Each scan reply with records has the cluster's whole list, 40 bytes per path, and a record its index in the byte that was reserved. A count in the request would save that, but typical lists have three entries beside 11 KB of records. The reader formats each path once. |
| Where in a line | At the end, and only if the record has devices. Every earlier field keeps its index, the line of a record without devices is unchanged, and 0.3.0 ignores the words, so it can load a newer listing. |
| `-o save` | Linux must read it, and rejects unknown options. conntrack 1.4.7 ignores words that are no options, and 0.3.0 a comment, so the devices follow a `#`. Omitting them would have loaded such a file on path 0 without a message. |
| Names with spaces, quotes or bytes that are not UTF-8 | A client may register them. One escape, `%XX`, serves text and JSON; JSON's own cannot express invalid UTF-8. |
| A line and the options both have devices | The line's count. A script for 0.3.0 passes options that only approximate them, and would turn a third device into one of two. A renamed device takes `sed`. |
| Events | Unchanged: nothing loads them, and the write observer lacks the new path. |

A client's batch has one path, and a listing's order is that of the hash, so the loader sorts each block by path.

## Dry run

It must work before `down`, with the new executable, which shares no wire version with the running cards. So it compiles the policy itself, and runs the
cards' own `decide_without_record` on each line. A flag in the load request would have needed a cluster of the new release.

## Cost

Instructions of the whole command for 100,000 TCP lines, by callgrind, and the time for 2 M lines into 4 service cards in four alternating runs. The machine was shared and heavily loaded.

| Lines | 0.3.0 | Now |
|---|---|---|
| Without devices | 790 M; 4.6 to 5.6 s | 711 M; 3.9 to 4.3 s |
| With two paths in random order, which 0.3.0 ignores | 1,022 M | 894 M; 4.9 to 5.3 s |

The gain is from comparing a word's first byte before each field's prefix.
A line with devices is 40% longer, and costs 13% more than a line without them did in 0.3.0.

Copies of a text listing as other editors save it load correctly, except CR line endings and a last line without a line feed, which are rejected with their cause.
