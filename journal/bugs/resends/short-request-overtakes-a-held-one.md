# A short request overtook a held request of its ingress

Seed 111023299 gave a server's datagram `new` on a connection that had to exist. The checker was right.

## Cause

A print of each request that the owner ran showed this order. The flow is IPv6 and has no entry, and the owner waits for a lease.

1. The partition holds, in arrival order: re-sent readers of one ingress, their next write, and a deletion of a second ingress.
2. Two datagrams of the second ingress follow that deletion. They are short requests, so they wait for their key in another queue (rule 16).
3. The lease arrives, and `execute_held_requests` starts on the partition's list. At the next write it calls itself for the readers (rule 18).
4. That function ended by releasing the unkeyed requests of its flows. The inner call thus ran the two datagrams before the outer call had reached the deletion.

The deletion removed the record that the later datagrams had created. All three verdicts were possible by themselves, so only the next packet showed the loss.
The first guess, a wrong position from the reverse assignment, was wrong: every re-sent packet had its right verdict. TCP is affected in the same way, though a short segment rarely creates a record.

## Options

| Option | Result |
|---|---|
| Count the depth of the calls, and release only at the outermost | Adds state, and keeps a side effect that two of the four callers do not need |
| Queue unkeyed requests in the partition's list | A silent interface card would delay other cards' packets |
| Only the end of a partition's list releases unkeyed requests | Chosen |

Only that list has requests that are older than unkeyed ones and can create a record. The readers of rule 18 and their next write change nothing, and whichever path brought that write
releases the unkeyed requests itself: before a new request, or after the list of a held one.

`waiting_request_does_not_overtake_a_held_one_behind_resent_packets` failed before the change, and the seed passes after it. The mutation is `unkeyed_release_order`.
The change moves one loop between functions that only held requests reach, so the steady packet and write paths are unchanged.
