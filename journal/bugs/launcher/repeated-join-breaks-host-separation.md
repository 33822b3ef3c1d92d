# A repeated `join` put both copies on one host

**Found by.** An independent test of the control plane.

**Symptom.** A host ran `join` again after a power loss. Its next power loss lost 2% of the connections.

**Cause.** `join` always allocated new ids. The old ones stayed suspected and kept their weight, so the ring saw a dominant host.

**Fix.** `up` and `join` reuse the ids and ports of the members with this host's name and address whose ports are free. The log is the source, so an empty disk makes no difference. They remove by force such members as they do not replace. A forced removal of the host, which used to follow its replacement, then finds only running members, and [succeeds without a change](forced-removal-of-a-running-host-succeeds.md).

**Tests.** `test_host_rejoins_with_all_its_roles` and `test_host_rejoins_with_another_card_count`.

**Cost.** A returning card keeps its weight and record limit, whatever `--weight` and `--capacity` say. The first version kept only the weight, and an independent test found such a card 166% full (`test_returning_card_keeps_its_weight_and_record_limit`). A replacement with another address still needs `card remove --force --host`.
