# A card is suspected as slow two seconds after a storm of repairs

Not analysed. `repairs_that_stall_the_cards_stop_causing_further_repairs` depends on its schedule. On a3c7868d it fails in 1 of 24 schedules: with 16 further draws of
`draw_integer(0, 9)` before the storm, and with no other count below 24.

It also failed once `fragment_timeout_ms` was deleted from the settings, which only shortens a log entry. In that run the last stall ended at 6,878 ms. At 8,960 ms card 4 was suspected as slow:
it had been busy for 1,143 of 1,161 ms and had decided 48% of a healthy card's packets, while the other cards decided none. So the setting is still listed, although nothing reads it.

With the [new detector](../../decisions/detector-redesign.md) and without the setting, 40 of 40 seeds pass, and none has a suspicion for slowness. The setting is therefore deleted. The failing schedule
no longer exists, so its cause stays unknown: a card that works off a backlog at half of the usual rate, while no other has one, would still count as slow.
