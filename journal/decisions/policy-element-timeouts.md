# Set elements that expire

## Problem

A block list that a detector fills needs elements that leave by themselves, also after a restart or a change of the leader. A set is the union of its intervals, in chunks that are named by their content,
and has no room for a time. Each change of elements also reset every rule's hits, which expiry would do once a second.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Cards compare a deadline at each lookup | Needs their clocks to agree, and an expiry in an allow list would end no connection. |
| Deadlines in the policy's text | The text has at most 1 MiB, and a changed text loses the cheap evaluation of records after an element change. |
| A stored set for each deadline | Thousands of sets a day, and each is a lookup. |
| **A stored list of deadlines beside the set, and the leader deletes** | The chunks' replication and storage apply unchanged, and expiry is an ordinary `policy delete`. Cards fetch the list without using it: 12 bytes for each IPv4 element. |

The list is in the order of its deadlines, so the next one is its first record. A change rewrites the whole list, but a record's own hash decides whether it ends a chunk: adding one
element to 100,000 changes at most 5 of over 30 chunks.

Overlapping prefixes are merged, so "the element's timeout" has no meaning. Each address gets the latest of its deadlines, which never ends a block early.

## Rule hits

A hash of the rules would identify a policy across element changes without a log field, but the controller would not know the active policy's hash until a card's next report, and the metrics would
show 0 meanwhile. The entry now says that it changes only elements, and hits belong to the version of the last load.
