# An embedded client that polls rarely fails saved packets after a failover (open)

**Found by.** An independent test of the clients.

**Symptom.** With default settings, an embedded client that polls every 100 to 200 ms loses service for up to 5 s after one of four service cards is paused or killed. At 200 ms, 460 of 700 packets got `timeout` or `refused`, including those of healthy cards.

**Cause.** The repair sends the client about 220 KB of control messages, and a poll reads about `kChannelByteBudget` (24 KiB) of them from each link. Until the log has caught up, `MemberAgent::admit_message()` holds every reply with a newer ring version, and `EmbeddedCard::get_status()` still returns `kAvailable`. The client also requests the missing entries, whose copies use later polls' budgets.

**Fix.** None yet. As an experiment, `LinkPoller::read_control_messages()` got 64 times the budget in the client: one poll read 221 KB, and all 700 packets were accepted in both of two runs. That change was not kept. It covers only shared memory links, would lengthen every card's cycles, and came too late to be tested. A fix could repeat the duty cycle in `Client::poll()` while control input remains, or use standalone cards while replies are held.

**Tests.** `client_that_polls_every_200_ms_follows_a_repair` is expected to fail. It sets the simulated `control_byte_budget`, so a fix in the transport or in `Client` must be modeled there too. `client_that_reads_all_control_messages_follows_a_repair` differs only in that budget, and passes.
