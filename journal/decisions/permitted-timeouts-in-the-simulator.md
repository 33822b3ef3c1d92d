# The simulator permits the timeouts that promise 1 lists, and no others

## Problem

Seed 111016763 reported a needless timeout. A client's interface card was cut off after it had passed on a segment and a later one of the same ingress, which wrote.
A policy load ended between the segment's attempts. The replaced policy had a rule ahead of the established one, so only that policy could give the segment's verdict.

[Promise 1](../../docs/guarantees.md#1-a-saved-connection-survives-any-single-failure) lists this timeout, and `it_takes_no_record_from_before_its_submission_after_a_policy_load` expects it. The checker lacked the case.
The new policy cannot decide the segment instead: it precedes a packet that the old one decided, and the two may disagree about it.

The checker was also too lenient. Without a concurrent write, the promise needs the packet's own refusal, but the refusal of any packet since its submission was enough.

## Decision

`is_permitted_timeout()` has one condition for each case of the promise. `RefusalMonitor` now follows each batch to its replies, so it knows which packet was refused.
No message names an operation of the history, so a packet of the same flow and kind, refused while this one was pending, still counts as its own refusal.
