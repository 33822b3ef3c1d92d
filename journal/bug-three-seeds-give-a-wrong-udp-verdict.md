# Three seeds give a wrong UDP verdict (open)

**Found by** `simulator --seed 31000000 --count 20000` at f54785a.

**Symptom.** The checker rejects an `accept established` of a UDP flow: for a re-sent datagram of the server in seeds 31006397 and 31008992, and for a lookup in seed 31010957.

**Cause.** Not analysed. There is no fix and no test.
