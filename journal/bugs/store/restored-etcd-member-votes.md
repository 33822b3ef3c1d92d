# A restored etcd member voted

Superseded in part by [etcd-start-order.md](../../decisions/etcd-start-order.md).

## Problem

An independent test stopped host1, loaded a policy through host2 and host3, stopped those, and gave host2 an earlier copy of its directory. Every start succeeded, and the earlier policy served.
In a second history, host3's intact member never caught up (10 of 15 runs, and 0 of 4 without the copy).

Raft assumes that a member never forgets what it acknowledged. The launcher replaced a member only if etcd exited, which takes a running leader that remembers the member's progress.
After a full stop there is none. So the members of host1 and host2 elected a leader without the entry, and host3's log conflicted with theirs.

The report named old disks only. An empty disk of the first host has the same effect: etcd derives a first member's id from its URL, and no peer runs yet that could reject it,
because `join` needs the first host's controller. Before the fix, `test_old_or_empty_disk_does_not_outvote_a_confirmed_setting` lost the setting with either old disk, and with the empty one host3 timed out.

## Rule

A controller peer's member starts only if it cannot have forgotten anything. Otherwise it stays stopped until the other two have a quorum, and then joins as a new member.

| Option | Judgement |
|---|---|
| After a full stop, wait for all three members, and start the newest first | Covers disk images too. But a host that is destroyed in a power loss then blocks the start, and its forced removal needs the quorum. Raft logs would have to be compared while etcd is stopped. Not built |
| Test the directory's marker `original` | It changes with the cluster key, so a new key would exclude all three members. It also stays a copy after the replacement, until the cards have joined |
| **A marker in the member's data, written again at each of its starts** | Chosen. The replacement deletes it with the data. Data without a marker is an earlier release's, and starts |

A member without data starts where the cluster may be created, or if a peer runs: etcd then rejects it if it has started before.

The replacement moved from the start of the host into `HostStarter`'s step. The first host would otherwise wait for peers that wait for its controller, and a script could not start one host after another.
A member that exits takes the same path now.

With two or three copies there is no quorum, and nothing shows which data is the newest. Starting them automatically would repeat the bug whenever the intact host is the last to boot.
`init --force` already meant "use this restored directory", so it accepts the member's data, also on a peer.

## Limits and cost

An image of a disk keeps the marker valid, and a backup of release 0.3.0 has none. Both still vote (`test_disk_image_does_not_outvote_a_confirmed_setting`).

After a full stop, a cluster with one old or empty peer needs both other peers, where one was enough. Each start of a member writes one small file. Nothing changes on the packet or write path.
