# A starved relay kept its links

**Found by** an independent test of recorded histories.

**Symptom.** One of a host's two relays ran for 1 ms between stalls of 60 to 100 ms. Packets waited for up to 1 s, healthy cards were
suspected 6 to 8 times in 25 s, and some saved packets timed out. A relay that stayed stopped did no harm.

**Cause.** A relay was down only after two timeouts that grow with its round trip, which its own stalls inflate. If it was found
down, its next answer brought the links back, just before its next stall.

**Fix.** A counterpart is slow if it has been silent for 20 ms plus the shortest flush interval, and then leaves a query unanswered that
another relay of its host has answered. The queries continue every 20 ms without traffic, and it stays slow until it has answered all
of them in time for 1 s. Nodes avoid a slow relay, but prefer it to one that is down.

**Failed and rejected.** Keeping the links open across a change of relay did not help by itself: that run had 10 suspicions. A period
of exclusion that doubles would test the relay with real traffic at each return. Keeping it down for 1 s would leave no usable relay
when a rolling restart stops the next one. A first version added the adaptive flush interval to the 20 ms, and checked only every
20 ms. The stalls inflate that interval too, so on a busy machine it missed stalls of 63 ms in 2 of 192 runs of the test.

**Test.** `starved_relay_loses_its_links_until_it_recovers`, in simulated time.

**Cost.** A single stall of about 40 ms now moves a relay's links to another for 1 s, which adds to that one's load. Each slow
counterpart costs 50 queries a second to each relay of its host.
