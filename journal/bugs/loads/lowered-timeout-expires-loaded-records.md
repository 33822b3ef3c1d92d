# A lowered timeout ended loaded records at once

**Found by.** An independent test of the operator's tools.

**How it showed.** Records were loaded with 3,599 s, and `settings load` then lowered the timeout from 7,440 to 3,600 s. All 1,000 connections ended.

**Cause.** The listed time was stored as an invented idle time, here 3,841 s, to which the new timeout applied.

**Fix.** Until its first packet, such a record has a deadline. Two flags that had no meaning together mark it, and its timeout is a constant. The sweep cuts a deadline that exceeds a lowered timeout. A listed time of at least the timeout needs no deadline, so that record also follows a raised timeout.

**Tests.** `listed_time_outlasts_a_change_of_the_timeout`.

**Cost.** One test of two flags outside the steady path.

Keeping the listed time in `max_ack` was rejected: ignored packets change that field without restarting the timer.
