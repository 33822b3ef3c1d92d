# A client that polls rarely timed out the packets of a paused interface card

**Found by.** An independent test of the clients.

**Symptom.** With default settings, a standalone client that polls every 100 ms got `timeout` for 10 of 1,400 saved packets: the first that it sent to a paused interface card.

**Cause.** `SilenceTimer` counts at most one tick per poll, so that a stall of the client implicates no card. A card is overdue after nine silent ticks, here 900 ms, and the re-sent packets need further polls. The wait of a sent packet counts toward `max_hold_ms` (1 s) all that time.

**Fix.** `PollingInterval`: the shorter of the last two gaps between ticks counts, up to half of `suspicion_timeout_ms`. A single stall of the whole host therefore still counts as one tick, and a card is overdue after three polls at the earliest. An embedded card counts its service cards' silence in the same way.

**Tests.** `client_that_polls_every_100_ms_fails_over_a_paused_interface_card`, and the same for 200 ms. With real processes, 10 packets timed out at either interval before, and none after.
