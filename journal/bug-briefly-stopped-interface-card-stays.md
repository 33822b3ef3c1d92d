# An interface card with short stops is not failed over

Open, and a regression of [the new slowness rules](detector-redesign.md). An independent tester found it on 58984bb8.

Three hosts have two service cards and one interface card each, and carry 1 M packets/s over all three interface cards. One of those gets SIGSTOP for 30 ms and then runs for 1 ms, for 8 s.
In 3 of 3 runs, 108,000 to 750,000 packets were refused as `unavailable`, and two had no failover. Stops of 35 ms refused 1.2 million. 7c923103 failed the card over within 1 s, and no packet in 2 of 2 runs.

The probable cause is `SlowPartSelector::is_saturated()`. An interface card also has a backlog while it waits for service cards, so it must show a late heartbeat, an eighth of the healthy rate,
90% busy time or a congested link. This card shows none. Stops of 60 ms or more were fixed by adding the first two conditions, which was one more exception and not a rule.
An untried rule: count an interface card's severe backlog unless its own links to the service cards are backlogged.
