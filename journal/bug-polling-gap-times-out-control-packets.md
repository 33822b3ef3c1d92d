# A long polling gap and a card's failure time out control packets

**Open. Found by** an independent test of [rule 18](bug-resent-packet-changes-its-result.md), which caused it.

**Symptom.** An embedded client submitted 1,000 FINs and first polled 4 s later. A service card was killed meanwhile, and another client opened connections. 114 to 336 FINs got `timeout`.

**Cause.** After the gap, the embedded card sends on its old ring, and then marks those packets as re-sent. The owner's log does not reach back to their submission, so it cannot rule out an earlier write.

**Why it is open.** The search could end at the first transmission, but a request carries only its submission time. That was not built, and would not help a packet that was sent before the gap.
Rule 18 stays, because the bugs that it fixed gave wrong verdicts, and this one gives none.

**Test.** `packet_that_reached_no_card_survives_a_long_polling_gap` is expected to fail.
