# An embedded client without a leader refused the packets of a new device path

**Found by** an independent test of the clients.

**Symptom.** A client that was cut off from the leader registered a new path through a standalone card. All 6,000 packets of saved connections on that path
got `refused unavailable`, and `is_steering()` stayed true.

**Cause.** The embedded card takes a path's id from its own copy of the log, which no longer advanced. It kept such batches queued, and still counted as available.

**Fix.** While a batch's path is missing from that log, new packets prefer the standalone cards.

**Test.** `client_whose_log_lacks_its_device_path_uses_standalone_cards` failed before.

**Cost.** A packet that follows its path's registration at once can take a standalone card.
