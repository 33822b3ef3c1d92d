# An embedded client that polls rarely failed saved packets after a failover

**Found by.** An independent test of the clients.

**Symptom.** With default settings, an embedded client that polls every 100 to 200 ms loses service for up to 5 s after one of four service cards is paused or killed. At 200 ms, 460 of 700 packets got `timeout` or `refused`, including those of healthy cards.

**Cause.** The repair sends the client about 220 KB of control messages, and a poll reads about `kChannelByteBudget` (24 KiB) of them from each link. Until the log has caught up, `MemberAgent::admit_message()` holds every reply with a newer ring version, and `EmbeddedCard::get_status()` still returns `kAvailable`. The client also requests the missing entries, whose copies use later polls' budgets.

**A second cause** made it last for seconds. The leader's answers to heartbeats wait behind those entries, so the client seeks the leader, and each heartbeat starts a discovery. Its event gets a duty cycle of its own, which reads no message.
With one cycle per poll and one heartbeat per poll, the client never read a message again.

**Fix.** A poll repeats a cycle that had an event. After a gap of over 1/64 of `max_hold_ms`, it also continues while replies wait for the log, for at most a quarter of the gap and `suspicion_timeout_ms`.

| Attempt | Failed packets in the simulator | Of 500 with real processes |
|---|---|---|
| None | | 360 |
| Standalone cards while replies are held | 185: the events hid their verdicts too. I took that for an artifact of the simulator | |
| Only the continued poll | 5, since the client took nine polls to report the paused card | 280, in 7 of 8 runs |
| That, the repeated cycle, and [faster ticks](slow-polling-interface-failover.md) | 0 | 0, in 3 of 3 runs |

A larger budget for control messages would cover only shared memory, because a UDP link's window also limits a poll.

**Test.** `client_that_polls_every_200_ms_follows_a_repair`. `Clients::poll_client` models the loop of `Client::poll()`.
