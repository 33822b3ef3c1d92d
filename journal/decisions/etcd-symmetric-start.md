# One start rule for all three etcd members

## Problem

[The first rule](etcd-start-order.md) let the first host's member start at once, and let the others trust any controller that had the cluster log. Tests of real processes found what each exception cost.

| Fault | Cause |
|---|---|
| host1 is cut off, host2 and host3 confirm a setting and lose power, and host2 returns with an image. The setting reverts, and the intact third member does not catch up | host1's controller had the log, but an old one. With the roles of host1 and host2 exchanged, the image starts at once, with the same result |
| The first host's image predates a replacement of its member. Nothing starts | The member started alone, and counted as accepted. A later peer rejected its id, the supervisor restarted it forever, and the third member waited for it |
| The first host's database is damaged, and no peer runs. `up` fails | An exit without a peer could not be told from a wrong option |
| The first host is lost. `join` fails on both others, so `restart --without-peer` has nothing to continue | `join` needed a running controller for the cluster's options |
| `restart --without-peer` is killed. A later start skips the order | The override was a field in a file |

## Rule

A member whose host starts waits until the other two have a quorum, or until another waiting member has an older log. An excluded member counts as the oldest.

The oldest of three waiting members never starts, so the quorum has the newest log. If one member has kept running, the newer of the other two joins it, and one of those two has the newest log.
A member with a removed id is always the oldest, since both others committed the removal. So it starts beside a quorum, where its exit is observed and it is replaced. A damaged member that exits
is excluded, whichever host has it, which lets the third start.

The one exception is the first member of a new cluster, which `only-host` or loopback identifies: the others have no log to compare. The earlier entry rejected this option for needing exceptions, and it needs fewer.

Three smaller changes go with it:

- A member without data starts only if a running peer lists it as an initial member that has never served. etcd's own check looks for the member's first id, so it misses one that was replaced.
  That member then exited a second later, which was handled only while its command still waited.
- `join` saves the options that it gets. A controller peer uses them if no controller answers for 15 s.
- The override is a lock that the command holds, so the kernel ends it.

## Options

| Option | Judgement |
|---|---|
| Require a quorum in place of `has_log`, and keep the first host's exception | Leaves the first fault when the first host has the image |
| Let the supervisor exclude a member that keeps exiting | A second place that decides exclusions, and the first fault stays |
| Give the override an expiry time | It would still outlast its command, and compare the clocks of two boots |
| Use the saved options at once | In a simultaneous start, the peers would usually continue the old cluster before a new `up` could apply its options |

## Cost

After two controller hosts have stopped and one returns, the quorum used to return by itself if the third had kept running. It now takes the other host, or `restart --without-peer`.
Nothing is failed over meanwhile. Confirmed data comes before availability after the loss of two hosts.

A member that runs without a quorum does not serve its client port, so a check for a quorum can take 2 s, and delays a waiting member by as much. Nothing changes on the packet or write path.

A peer whose last `join` ran with release 0.3.0 has no saved options. After a power loss it can use `restart --crashed`, but after `down` it needs a running controller.
