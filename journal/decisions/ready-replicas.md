# Replicas that are ready to serve

Superseded in part by [Failovers at 70% of the peak](failover-at-peak.md): packets no longer wait for the sweep to take the steady path.

## Problem

A stream carried neither the steady flag nor the result of the policy. After a failover or a move, each record's first packet
left the steady path, decrypted its key and ran the classifier, while the cluster had the least time to spare.

## The policy

Generations are local to a card, and a message's ring version is that of its transmission, so each entry names the policy's log
version, in a header field that entries did not need. The item stays at 48 bytes. A replica under another policy stores generation 0,
and revalidation then clears a steady flag that no longer holds. After a load, replicas evaluate their records with 2% of a core.

## Rule 9

The steady path knows nothing of a promotion. An inherited record would keep its acknowledgement numbers as current, and
would be answered although a suspected card's copy may contradict it.

| Option | Outcome |
|---|---|
| Compare each record's idle time with the card's last promotion | Not built. All cold records of the card would mispredict that branch, to save a slow path for 1 in 16 or 48 |
| Store the failover's form on the replica, and restore the flags after a transfer | Not built. It needs another bit and does not cover retired copies |
| **Keep a promoted partition off the steady path until one pass has corrected its flags** | Built, as `PromotionSweeper`. The pass reads only values, in sequence, and the steady path is unchanged |

After a pause or an isolation the old owner may return, so the pass at first cleared the steady flags, and each first packet was still a
write. [Now](failover-headroom.md#the-writes-after-a-pause) it does so only if a replica is retired too. Merged entries are never steady, nor is one for whose key a packet waits (rule 16).

## Evidence

Scenarios check the flags after a crash, a move and a policy load, and `run_mutations.py` removes each guard.
**The gain is not measured:** the simulator charges the same for a packet on either path. `failover-headroom.md` has the
profile of a real repair with this design.
