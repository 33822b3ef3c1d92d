# An embedded client's lossy link got a healthy service card failed over

**Found by** an independent test of the clients.

**How it showed.** 85% of one embedded client's datagrams to one service card were lost. The card was failed over as slow in 4 of 4 runs, although standalone cards reached it normally.

**Cause.** The client omits its backlog only if the card is [silent throughout](../detector/embedded-link-cut-fails-over-service-card.md). One reply in between made the report count as the card's slowness, and the card's low rate only reflected the packets that never arrived.

**Fix.** If only embedded cards of one host report the backlog, and the service card is idle for half of the time and answers promptly, those clients are suspected. They fall back to standalone cards, which report the backlog if the card is its cause.

**A failed attempt.** Suspecting one client at a time. Its re-sent packets made a standalone card confirm the backlog that the other clients still had.

**Cost.** Where all packets come from embedded clients of one host, a service host behind a narrow link is failed over only after that fallback.

**Test.** `flapping_link_of_the_clients_fails_over_no_service_card`, and the tester's script on real processes.
