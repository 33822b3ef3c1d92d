# An interface card with short stops was not failed over

Open. After the fix, 1 of 21 runs still failed.

A regression of [the new slowness rules](../../decisions/detector-redesign.md). An independent tester found it on 58984bb8.

Three hosts have two service cards and one interface card each, and carry 1 M packets/s over all three interface cards. One of those gets SIGSTOP for 30 ms and then runs for 1 ms, for 8 s.
In 3 of 3 runs, 108,000 to 750,000 packets were refused as `unavailable`, and two had no failover. Stops of 35 ms refused 1.2 million. 7c923103 failed the card over within 1 s, and no packet in 2 of 2 runs.

**Cause.** `SlowPartSelector::is_saturated()`. An interface card also has a backlog while it waits for service cards, so it had to show a late heartbeat, an eighth of the healthy rate,
90% busy time or a congested link. This card shows none. Stops of 60 ms or more had been fixed by adding the first two conditions, which was one more exception and not a rule.

**Fix.** The exception is deleted: a severe backlog saturates a card of either role. It was redundant, because a card is slow only beside cards of its role that have no backlog, and service cards that one interface card waits for delay the others too.
No loaded scenario needed it. The first idea, to ask whether the card's own links are backlogged, would have been another exception, and those links do queue behind a card that reads its replies every 30 ms.

**Test.** `interface_card_with_short_pauses_loses_its_load` had no failover in 3 s and delays of 1.8 s, in 3 of 3 seeds. The card now goes after 0.7 s. My first version of the test passed without the fix:
it measured the peak rate first, against which the card had "nearly stopped".

With real processes, stops of 20 to 40 ms failed no packet in 20 of 21 runs. In the other, 97,000 were refused without a failover. The machine was shared, that run had no trace, and 17 traced runs did not repeat it.
