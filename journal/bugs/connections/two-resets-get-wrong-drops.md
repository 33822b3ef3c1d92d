# Two seeds drop an RST that the checker does not permit

Open. These are the only failures among 285,000 new seeds on 4f2e0957. Both drop an RST, and neither passes a packet. Whether the cards or the checker are wrong is not analysed. A change of the code can redraw them, so analyse them on that commit.

| `simulator --embedded --seed` | The rejected verdict | Before it | Also fails on |
|---|---|---|---|
| 751009588 | Flow 1: RST 1500 gets `drop/invalid` at 1,143 ms | A data segment and an RST of the same ingress had timed out, and the tuple was reopened from another ingress. Writes were being refused, as on the last reachable card | e891f12c, 090328b2, 1fb01039 |
| 750626693 | Flow 7: a re-sent RST gets `drop/unknown` at 1,072 ms | Its client had paused for 730 ms, beyond `max_hold_ms`. The record's SYN was accepted at 108 ms, and its SYN-ACK timed out. The replica was replaced 2 ms before the verdict | 1fb01039, but not 090328b2, whose events may differ |

Guesses, without evidence: in the first, a timed-out segment supplied the acknowledgement number on the reopened connection. In the second, the record expired while the RST waited, and rule 6 did not turn the miss into a `timeout`.
