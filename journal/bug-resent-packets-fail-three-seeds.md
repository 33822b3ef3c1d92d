# Re-sent packets fail three of 100,000 seeds (open)

**Found by** `simulator --seed 52000000 --count 100000` at 7d5ab2c.

| Seed | Violation |
|---|---|
| 52043808 | Two of three cards are suspected within 20 ms. A client's datagram and the reply behind it on one ingress are re-sent, and both get `established` |
| 52049986 | A re-sent lookup of a TCP flow gets `established`, which no permitted order gives it |
| 52053979 | A re-sent datagram gets `timeout` after 19 ms, in a run that allows none |

**Cause.** Not analysed, and no fix was tried. It is not excluded that the checker is wrong.

**Test.** `resent_packets_of_rare_schedules_keep_their_verdicts` is expected to fail.
