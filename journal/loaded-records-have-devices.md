# Every loaded record has devices

## Problem

A listing had no devices, so a loaded record had an unknown path until its client sent a packet. That took a search of the policy
on all paths, path ids that meant "denied there", and six branches of the tracker ([history](bug-policy-load-misjudges-loaded-records.md)).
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
