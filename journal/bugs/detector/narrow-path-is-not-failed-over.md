# A narrow path between two service hosts was not failed over

Open. It is fixed unless only two hosts have service cards.

**Found by** an independent test of the replication of acknowledgement numbers.

**How it showed.** Three hosts had 2 + 1 cards, and a policer limited the path from the second to the third to 4 Mbit/s. With 16,000 new connections a second from the first, 34,783 packets timed out in 7 s, and no card was suspected.

**Cause.** Only the packets that change a record wait for that path, and their verdicts are deferred, so no interface card reports a backlog. The owners do report their replicas, but the controller ignored that for a card that has its share of packets. Data still moves, so no link is overdue.

**Fix.** `SlowPathMonitor` groups the owners' reports by pair of hosts. If one pair's backlog stays severe for three times `slow_delay_ms`, and no other pair has had any for a second, the service cards of one end are failed over as a slow part. A slow card, a slow host, an overload or a lack of CPU time delays writes on several paths, so it does not match.

**Still open.** With service cards on only two hosts, a narrow path looks like an overloaded network, because no other path keeps up. Up to 52,000 packets then timed out in 5 s. `narrow_path_between_the_only_service_hosts_fails_no_saved_packet` is expected to fail.

[A window per replica](../../decisions/replica-window.md) passed that test, but only in place of the limit on a flood's creations, and with settings that cost more elsewhere.

**Also open.** [`card add` behind a narrow path](../placement/card-add-over-a-narrow-path.md) can trigger this rule.

**Failed attempt.** The guards of a slow card against overload and CPU shortage delayed real failovers by seconds, or for good: the path's other end has backlogs too.

**Test.** `path_that_is_too_narrow_for_the_writes_fails_no_saved_packet`, at three rates. On real processes, five runs at 2 to 4 Mbit/s failed no packet.

That test first required that none of its flood's connections is refused. That cannot hold since [a congested stream refuses a flood](../admission/flood-delays-writes-of-saved-connections.md): up to half are refused, until 5 s after the failover. `failover_ends_the_delays_and_refusals_while_the_path_stays_narrow` requires that none is from 6 s after the fault on, and that saved packets wait at most 50 ms.

**Without the fix.** `path_that_is_too_narrow_for_the_writes_fails_no_saved_packet` fails at all three rates.
