# A stopped cluster waited for cards that had exited

Superseded in part by [cluster-formation.md](../../decisions/cluster-formation.md).

**Found by** an independent test of the operator's tools.

**How it showed.** After a full stop, `up` timed out although every host had returned: with more relays than before; with ICMP blocked, after a `card add`; and at a new address, if other processes had the old pids.

**Cause.** The controller had only indirect proofs of an exit. A relay on the old port, a filter or a reused pid hid them.

**Fix.** The hosts give their own knowledge. While the controller waits, `up`, `join` or the supervisor reports the host's members whose ports are closed or belong to its relays.
`up` also sets `stopped_host` after a change of address, and keeps it until a start has succeeded.

**Tests.** `test_cluster_starts_with_relays_on_the_ports_of_old_cards`, `test_cluster_starts_without_icmp_after_a_card_addition` and `test_host_starts_at_a_new_address_although_its_old_pids_are_in_use`.

**Cost.** One more route. With both `--no-wait` and `--no-restart`, no process is left to report.

**Rejected.** Letting any joiner prove the exit of its host's cards: paused cards of the same host would then be given up.
