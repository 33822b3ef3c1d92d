# Bug: the fragment timeout runs during a failure

Superseded by [one timeout for fragments](../../decisions/one-timeout-for-fragments.md), which fixes the open cases and the checker.

Five random seeds at 1c1bd114 failed with "fragments got a needless drop, refusal or timeout". Each has a single failure, and a `fragment_timeout` of
three suspicion timeouts (75 ms). `up` chooses that ratio only for a `suspicion_timeout_ms` of 167 or more. The default ratio is 20.
In each seed the owner dropped the early fragments as orphans while the failure delayed another one. There are two causes.

| Seed | Failure | Where the missing fragment waited | State |
|---|---|---|---|
| 101010990 | A service card pauses, and is failed over after 98 ms | At the owner, for a lease | Fixed |
| 102001999 `--embedded` | The same, after 85 ms | At the owner, for a lease | Fixed |
| 101000516 | The owner's host is cut off for 53 to 84 ms, and nobody is suspected | On the link from an interface card, for 80 ms | Open |
| 102000746 `--embedded` | A client's host is cut off for 78 to 98 ms | On that host | Open |
| 102011483 `--embedded` | A client's host is cut off for 68 to 94 ms | On that host | Open |

## Fixed: the owner itself held the missing fragment

An owner without its replica's lease holds requests before they reach the `FragmentTable`, whose timer kept running. [The design](../../decisions/fragment-reassembly.md) assumed that
three suspicion timeouts cover the failover of a card. They do not, because [several conditions](../../../docs/control-plane.md#failure-detection) lengthen it.

**Rule:** a datagram does not expire while requests of its partition wait for authority, until its own requests may be `max_hold_ms` old.

| Option | Result |
|---|---|
| Restart the datagram's wait | Not built: twice the default timeout is `max_hold_ms`, so a real orphan would get `timeout` after a wait of one lease request |
| **Leave it at the head of the expiry queue** | Chosen. It expires once the held requests have run. Orphans of other partitions behind it wait as long |

The test of the partition runs only for an expired datagram, so the packet path is unchanged.
`datagram_does_not_expire_while_its_last_request_waits_for_a_lease` and `orphan_expires_as_soon_as_its_owner_has_a_lease_again` fail without the rule.

## Open: a cut of a host delays the missing fragment

The owner has no sign that the fragment exists, and no failover helps a client whose own host is cut off. So a cut that lasts between `fragment_timeout_ms` and `max_hold_ms`
loses a spread datagram, while an unfragmented packet only waits. No verdict is wrong. [guarantees.md](../../../docs/guarantees.md) and the checker excuse this only for the cut of one link,
and both are unchanged, so the three seeds still fail. The choices are:

- Keep every incomplete datagram until nearly `max_hold_ms`. That doubles the default wait of orphans, and the time in which a reused identifier joins an older datagram.
- Promise less: any cut that delays a fragment for `fragment_timeout_ms` loses its datagram, as a delay of `ipfrag_time` does in Linux. The checker would then have to measure that delay.

## The checker's excuse is too wide

After a seed failed, 5f7775f2 excused every lost datagram after a link's cut in the runs with a timeout of 75 ms, and weakened the promise to match. A review found no reason for
that in the design. The promise is restored, and the README lists the case. The excuse is still in the checker, and must go with the fix. The review also found that
`expected_verdicts` ignores a flow's history, so a saved connection's datagram may get `new`.
