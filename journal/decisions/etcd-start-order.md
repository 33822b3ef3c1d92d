# The first etcd quorum includes the newest log

Superseded by [One start rule for all three etcd members](etcd-symmetric-start.md). Its arguments against other options still hold.

## Problem

[A marker](../bugs/store/restored-etcd-member-votes.md) keeps a copied directory from voting, but a disk image keeps the marker valid, and a backup of 0.3.0 has none.
host1 stops, host2 and host3 confirm a setting and stop, and host2 returns with an image. host1 and host2 then elected a leader without the setting.
Of the five image tests in `test_restored_peers.py`, two lost the setting before this change, and in one a `join` failed. The other two depend on which member wins the election.

Nothing on host2 shows that it is an image, and to host1 the history looks like one in which all three stopped at the time of the image. Only host3 can tell them apart.

## Rule

The first host's member starts at once. Each of the other two publishes the term and index of its last Raft entry, and starts when it sees either

- a waiting member with an older log (the member index breaks a tie, and an excluded member counts as the oldest), or
- a controller that has the cluster log.

The older of the two never sees an older one. So the first quorum is the first host and the newer of the other two, and one of these has the greatest log of all three.
With one old disk, an intact member has each committed entry, and so does the greatest log. Raft elects no leader whose log is behind a voter's. A controller gets the log
only after that quorum has committed an entry, and then both members have everything. The third catches up as any slow member does, or exits and is replaced.

A restart of the member while another process of its directory runs skips the rule, because no disk is replaced under a running process.
A tester started a card first with `card restart`, and the image then reverted a setting. So that command and `card add` refuse on a controller host where nothing runs.

## Options

| Option | Judgement |
|---|---|
| Wait for all three, and then start all | The two old members can still elect one of themselves |
| Let a majority start after a clean stop at a known index | Unsafe. All stop cleanly at index 10, and an image of host2 is taken. host2 and host3 start and commit 11. host1 and the image then both show a clean stop at 10 |
| Let a majority start if its log lists the third host as dead | Unsafe likewise: the third may have returned after host1 stopped |
| Ask a running member for its log's end | Without a quorum, etcd 3.4 does not serve its client port, and a commit index may be behind what the member acknowledged |
| All three compare, and the two newest start | Safe, but the first `up` and a repeated one need exceptions. One member may always start, as long as the other two follow the rule |
| **The first host starts, and the other two compare their write-ahead logs** | Chosen. The parser needs three protobuf messages, whose fields are the same in the sources of etcd 3.4.23 and of its main branch. It checks no CRC: a torn last record was never acknowledged |
| Delete the marker, which the rule seems to replace | It still keeps a copy from voting beside a running host that was cut off (below), and makes two restored copies wait for `init --force` |

## What stays impossible

- **Two or three old disks.** An entry that only those two had is gone. The start uses the newest data that exists. A peer that has never joined counts as an empty disk.
- **A start with two hosts.** By the argument above it is never provably safe, so it takes `restart --without-peer`. That command also does the forced removal that a lost host needed before.
- **An image beside a running host that was cut off.** host1 is cut off and keeps running; host2 and host3 confirm a change; every process that has it stops; the link returns; and host2 returns
  with an image before host3. host1 and host2 have exactly the inputs of a power loss of host2 and host3 at the time of the cut. There, cards still serve and need failovers, so the quorum must return without host3
  (it now takes `--without-peer`: `test_without_peer_restores_the_quorum_of_a_running_cluster`). If any reachable card has the change, the controller restores the store from it.

## Cost

After a stop of all hosts, a cluster whose third controller host was already failed over needs one command, where it started by itself. With a host that was lost in the stop, it needs one command as before.
A deferred member starts within one polling step of its peer's arrival. Nothing changes on the packet or write path.

The first host's `up` still fails if its own member's data is damaged and no peer runs, since it cannot tell that from a wrong option. Deleting `etcd-1/` ends that.
