# A card's removal gave the reserved room to a scanner

**Found by** an independent test of the core.

**Symptom.** One source sent 35,000 ESP packets, and the operator removed one of five cards. From 40 s later, every new connection was refused
until the scan's records expired.

**Cause.** The quota fell by 0.5% a second, and inherited records were exempt for one half-open or UDP timeout. Both assumed that unconfirmed
records are short-lived. They can last 600 s, or for ever if a flood repeats its tuples.

**Fix.** The exemption has no timer. Each reduction of the quota is added to it, including a lower `unconfirmed_quota_percent`, and it shrinks
as records are deleted. While any is left the room is within the reserve, so heavy addresses cannot replace their records. It shrinks at every
decision, because a fast flood could refill the room between two periodic updates.

**Tests.** In `AdmissionControlTest`: `reserved_room_survives_a_card_removal_after_a_scan` and `lowered_quota_applies_as_the_records_of_a_flood_expire`.
`inherited_records_are_exempt_up_to_one_quota_until_they_are_deleted` replaces a test that asserted the timer.

**Cost.** A flood without a heavy address keeps the exempt room until it ends.
