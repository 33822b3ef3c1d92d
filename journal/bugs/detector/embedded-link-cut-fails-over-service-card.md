# An embedded client's cut link got a healthy service card failed over

**Found by** an independent test of the clients.

**Symptom.** After a cut between a service card and the embedded client that carried the load, the card was failed over
as slow: "it decided 0% of the packets".

**Cause.** The client reported the link both as overdue and as a backlog. The slow-card path decides in about 200 ms,
before the failed-link path, which would have suspected the client.

**Fix.** An embedded card reports no backlog for a service card that has been silent for half a suspicion timeout, and throughout that backlog.
A first version lacked the second condition. It also hid a slow card, which is silent for each of its long duty cycles, and `slow_service_card_loses_its_load` failed.

**Test.** `cut_link_of_the_clients_with_all_load_fails_over_no_service_card` failed before, and now the clients are suspected first.

**A second cause.** The clients then sent their backlog of 1.1 s through the standalone cards, all of it to the one service card. Re-sent packets
cost more than others, so 330 ms later the card was failed over as slow after all ("36% of the packets"). A backlog that begins within a second of
a suspicion now needs three times the evidence, as in a saturated cluster, unless the card has nearly stopped. The same test's last expectation shows it.

**Cost.** Where only embedded clients send packets, the first report of a slow card can come one of its duty cycles later.
A card that loses half of its speed just after another failover goes about 300 ms later.
