# The restart of the last interface card delayed packets by over 50 ms

**Found by** the simulator, in a few of 10,000 seeds, such as 9013290.

**Symptom.** During a planned restart of the only interface card in service, clients sent packets again, and a verdict took up to 62 ms.

**Causes.**

- The simulator killed the card, whereas the daemon [first closes its sessions](../resends/sole-interface-card-restart-resends.md). That alone caused the second attempts.
- A client looked for cards every 50 ms. If it did so just before the exit, it found the successor 50 ms later (seed 4545).

**Fix.** The simulated card closes as the daemon does. A client whose last session closes or ends looks at once, again after 2 ms, and then at intervals that grow by a quarter, up to 50 ms.

**Failed attempt.** Starting at the exit alone left 3 of 5,000 seeds failing, such as 9002728, because a client on another host can miss the exit.

**Cost.** About 12 more discovery datagrams for each known address, whenever a client loses its last card.

**Tests.** `last_card_is_discovered_soon_after_its_restart`, `successor_of_a_closing_last_card_is_discovered_soon`. A random run without faults now fails if any packet but a later fragment is sent again.

**Without the fix.** `successor_of_a_closing_last_card_is_discovered_soon` fails if the search starts only at the exit.
