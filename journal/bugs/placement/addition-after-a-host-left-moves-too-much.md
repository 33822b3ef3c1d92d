# A card added after a host had left moved 5.8 shares

**Found by** an independent test of the control plane.

**Symptom.** After one of two hosts was removed, a card on a new host moved 45% of the records instead of 7.7%. With 1,024 virtual nodes it held 180% above the mean.

**Cause.** The tokens kept `allows_same_host_replica=false`, so the one remote card became the replica of every partition. The search
corrected that with moves that also change owners, until its attempt limit. Nothing enforced a bound on held load.

**Fix.** A ring of one host gets the flag on every token. Before the search, `select_replica_rules` inverts each flag where that helps, which moves
no owner. `limit_held_load` enforces the bound whatever the search leaves.

**Tests.** `HostHistoryTest` has that case, and 47 seeded histories of 16 joins and leaves of cards and hosts. Before the fix, 15 additions moved over 1.2 shares.

**Cost.** One more pass over the tokens in each plan, and a few over the runs in each placement.
