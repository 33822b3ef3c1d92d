# The rejection of a duplicate joined the next datagram

**Found by** `simulator --embedded --seed 710212179` on 49b41d30, 1 of about 95,000 seeds. A valid datagram's fragments got `drop/invalid`.

**Cause.** A client completed a shared datagram itself, while the owner completed it with another client's duplicate. The client then published `drop/invalid` for that duplicate, and no result waits for that request.
Two failovers followed. The re-sent request reached an owner without the datagram, which held it as a decided first fragment. The source reused the identifier 30 ms later, after all verdicts, and the new fragments took that verdict.

**Fix.** The request has its own type, `kReject`, which never adds a fragment. Making the results wait for it was rejected by reasoning: after a failover it is an orphan, so accepted fragments would wait 875 ms.

**Test.** `rejection_of_a_duplicate_joins_no_datagram_at_the_next_owner` gave the seed's verdicts before the fix.

**Cost.** One comparison per shared fragment at its owner, not timed. After a failover, the duplicate now waits for the orphan timeout.
