# A client never found the interface cards that replaced its own

**Found by** an independent test of resource limits and idle clients.

**Symptom.** A client that had no session while all interface cards were replaced got `refused unavailable` for ever.
Cards close a session after 10 idle minutes.

**Cause.** It looked only for the seeds that it had read at its start, and for the cards of its last view.

**Fix.** While no card is usable, it reads `client.toml` again every 100 ms. A missing or malformed file leaves the
previous seeds. A hand-written `client.toml` must still be updated by hand.

**Test.** `client_without_a_usable_card_finds_the_cards_of_a_changed_config` failed before.

**Cost.** Ten file reads a second in a client without a usable card.
