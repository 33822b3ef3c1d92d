# Opposite ICMP queries shared a record

**Found by.** An independent test of the bridge, and an independent check of recorded client histories.

**How it showed.** Two hosts pinged each other with the identifier 2048. A policy load ended the permitted query, and a later one revived the denied one. An error that quoted a reply to no query was `related`.

**Cause.** The key holds the identifier and the type as two ports, so it cannot tell who asked if both look like types. The second query was one flag in the first one's record.

**Fix.** For such a key, the flow id also says which endpoint asked. An error's lookup says whether it quotes a reply. The flag is gone.

**Tests.** `OppositeQueryTest`.

**Cost.** The interface card tests each descriptor's protocol once more. Those flow ids change on the wire.

Replacing the type by an unused value was rejected: every value is a possible identifier, so the collision only moves.
