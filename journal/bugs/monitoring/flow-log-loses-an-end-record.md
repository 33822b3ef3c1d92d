# Four failovers in a row lost an end record

Open. `simulator --flow-log --seed 513004638` fails on df420dc4, as the only one of 8,000. The cause is not analysed.

Zone 63514's fourth connection opens at 595 ms in partition 3. That partition moves at 605 ms, and is failed over at 614, 641, 649 and 663 ms, the last three times from an incomplete owner.
The connection's deletion gets `timeout` at 703 ms. The exporter receives the first three end records, and never the fourth. No card died, so the checker does not excuse it.

Seed 523009253 fails alike on 393c0cb5, as the only one of 14,000: a move, four failovers within 34 ms, and a deletion that timed out.

A guess: one of the retired copies applied the deletion, and the merge took its tombstone without its entry of the flow log.
