# A client that polls rarely times out the packets of a paused interface card (open)

**Found by.** An independent test of the clients.

**Symptom.** With default settings, a standalone client that polls every 100 ms got `timeout` for 10 of 1,400 saved packets: the first that it sent to a paused interface card.

**Cause.** `SilenceTimer` counts at most one tick per poll, so that a stall of the client implicates no card. A card is overdue after nine silent ticks, here 900 ms, and the re-sent packets need further polls. The wait of a sent packet counts toward `max_hold_ms` (1 s) all that time.

**Fix.** None was tried, for lack of time. Counting several ticks per poll would let a stall of the whole host abandon healthy cards.

**Tests.** `client_that_polls_every_100_ms_fails_over_a_paused_interface_card` is expected to fail. `client_that_polls_every_50_ms_fails_over_a_paused_interface_card` passes.
