# Two limits after two failures

Both were expected failures with an argument that no fix exists. Each argument was checked again, against the code, before it became a limit.

## One of two hosts is cut off, and then reboots

The controller's host fails over the other and serves alone. Its reboot loses the changes since the cut.

**The argument holds.** After a cut and after the other host's crash, the controller receives the same messages, so it fails over in both cases or in
neither ([details](../bugs/detector/cut-off-controller-host-loses-everything.md)).

| Option | Effect on the crash of one host |
|---|---|
| Fail over in neither | Half of the saved connections stop |
| Fail over, but make no write without a copy on a second host, as on [the last card](no-write-without-a-replica.md) | No connection opens or closes until that host returns, although two cards store each change |
| **Fail over** | None |

Both alternatives harm a single failure to protect against two. A member on a third host tells the cases apart.

**Bound.** The connections of the time of the cut return from their backups, and each partition counts in `lost_partition_count`, whether or not it had a change:
`cut_off_smaller_host_fails_over_the_other_and_keeps_its_copies`, `reboot_of_a_cut_off_host_undoes_its_changes_and_counts_the_loss`.

## A change that timed out acts later

A deletion reaches only the owner and gets `timeout`. The successor accepts further packets, and dies during its repair. The merge of the old owner's copy ends the connection.

**The limit holds, but a fix is costly rather than impossible.** [The earlier entry](../bugs/resends/timed-out-packet-acts-later.md) has an undo log that would work if each replica
also remembered deletions. It adds work to every write. The other fix, a write before each first verdict, took 200 ms against a limit of 25 under a single failure.

It is acceptable only if nothing but an operation without a verdict can act late. These are all the unacknowledged writes of a retired owner:

| Write | Why it contradicts no verdict of the successor |
|---|---|
| A packet that is re-sent and then decided | Unless it is data, which changes no steady record, its second attempt waits for the new replica, whose entry overrides the merge |
| A re-sent packet that cannot be admitted | It gets `timeout`, never `refused` |
| The sweep's deletion of an expired record | It needs the exact age on the replica, so the successor's next packet is a write |
| The sweep's mark of an exact age or of saved numbers | The retired owner revokes it |
| The deletion of a denied record | The successor has the same policy, and the next one waits for its own sweep |
| **A packet or a deletion that timed out** | It can. `timeout` says that its effect is indeterminate, and it was really submitted |

So the verdict still changes only through a close. No loss is declared, since no confirmed change is lost.

**Bound.** The change can act only until the repair ends, and only while the record's state is the one that it found. It therefore never hits a later connection on the
same tuple. `UnrecordedChangeTest` has the four cases, each for a deletion and an RST.
