# A host whose link nearly stopped was failed over too late

Superseded by [A smaller failure detector](../../decisions/detector-redesign.md), which replaces the load probes and the rules for the rate.

**Found by** an independent test of the control plane's fixes. Earlier releases have it too.

**How it showed.** The link into one of three hosts fell to 1 Mbit/s under 200,000 packets/s. The failover took 1.0 to 2.5 s, and 60,000 to 126,000 packets of another host failed. A complete cut and 2 Mbit/s failed none.

**Cause.** Data still moved, so no card reported the host as overdue. `SlowCardMonitor` judged only by probe replies, and needed two, but the first took 750 ms or more.

**Fix.** A card with a severe backlog is slow once it has left a probe unanswered for six times `slow_delay_ms` while its heartbeats arrive. The guards against overload still apply. The host now goes after about 0.4 s, and no packet fails.

**A failed attempt** also required a long queue on the controller's own link to the card. That missed one of three simulated schedules.

**Cost.** A probe that a link reset loses can get a card failed over if it has a severe backlog within the next second.

**Test.** `host_whose_inbound_link_nearly_stops_loses_its_load`.
