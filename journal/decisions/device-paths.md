# Devices from the client to the record

## Problem

The policy saw only addresses. Through `bridge`, unsolicited UDP from outside with the source 100.64.9.9 reached a subscriber. Rules need
each packet's devices, and a policy load needs those of each connection's first packet, on whichever card owns it by then. Two names and
groups are 40 bytes; a record has a few spare bits, and `Descriptor::reserved` may hold garbage in released programs.

## Naming a path

None of the others was built.

| Option | Verdict |
|---|---|
| A short hash of the names | A collision gives a wrong verdict. |
| The class of the device under the active policy | The next policy may tell two devices of one class apart. |
| Numbers that the operator assigns | Rulesets with `iifname "eth0"` would not work unchanged. |
| Ids local to each card, translated on each link | Needs no controller, but every stream needs definitions that survive a reset. |
| **An append-only list in the cluster log** | A message already waits for its sender's log version, so every card can resolve every id that it receives. |

The cost is that a new path needs a controller once, and that ids are freed only by a start of the whole cluster, which also drops all records.

A client asks each interface card for the id, and sends a card only ids from that card. Taking them from the cluster view would
have let a client use an id with a card that lags, or after the cluster was created again.

## Carrying it

The id is in the header of a client's batch, so descriptors are unchanged. Selecting a path is a call of its own, which keeps every
released function and structure. Between cards the ids are a column after the requests, absent until a client names a device. A field in
the request would have grown 24 and 48 bytes to 28 and 52 for everyone.

The steady path does not read the column. A record is steady only if the established rule decides it on every path, so a device rule before that
rule costs the connections that it could match their steady path. Comparing each packet's id with the record's would keep them
steady, but adds work to every packet.

Wrong guess: the stored key's `flags` had seven spare bits. Five held the repair stamp. It now has two, so a partition's stamps are cleared at
every third repair, and the id has five.
