# A healthy card was failed over as slow

Superseded in part by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces `SlowCardMonitor`.

**Found by** the audits on real hosts, and the simulator on new seeds.

**How it showed.** A card at half of the peak load stalled twice for 140 ms, 20 ms apart, with a suspicion timeout of 150 ms. It was failed over as slow.

**Cause.** The backlog of the first stall started the measurement, and the second stall filled it: "in 160 ms it decided 6% of the packets". `SlowCardMonitor` spares a card whose last 50 ms were fast, but it judged at the first probe reply after the stall, when no reply could show that yet.

**Fix.** It judges no card for `slow_delay_ms` after a probe reply that took over twice that long.

**Failed attempts.** Requiring the rate to be low without the last interval too, and requiring three replies. Between the stalls the card renews its leases and decides few packets, so both still failed it over.

**Cost.** A slow card whose every reply takes over 100 ms goes up to 50 ms later.

**Test.** `two_stalls_below_the_suspicion_timeout_fail_over_no_card`, on 16 seeds. The real runs were not repeated, and may have had other causes too.

## The interface card of a slow card

**Found by** `two_cards_that_stay_slow_replace_each_other_only_once`, when another change moved its schedule. It had failed in 1 of 16 seeds before.

**Cause.** A card that returns at a tenth of its speed answers probes promptly, but leaves a link's packets unanswered. The link counted as failed, and the tie took the healthy interface card.

**Fix.** A card that was recently slow explains the overdue links to it for as long as a stalled one does. **Cost.** A cut of a link to such a card is failed over up to `max_stall_ms` later.
