# An interrupted or re-sent command undid a later, confirmed one

**Found by** an independent test of policy loads, and a second one that followed up its leads.

**How it showed.** In two ways, each of which ended 1,000 of 1,000 connections:

1. `policy load` of a million addresses was interrupted, and another file was loaded and confirmed. Within 6 s the first policy replaced it.
2. The leader paused between a commit and its reply. The command was sent again to the new leader, after a later `policy add` or `settings set` had been confirmed there, and undid that.

**Cause.** A command had neither an identity nor a position. Loads were ordered by the end of their parsing. Each operation compared the log with its own goal and added the difference, which is idempotent only while nothing else happens. `card drain`, `resume` and `set-weight` had the same fault.

**Fix.** A client gets a fencing token before it first sends a command, and the entry with the command's changes records the token (`CommandHistory`). `AdminQueue` adds a command's changes only if the token is not recorded, and was issued after the last recorded one of its scope. A recorded command only waits. For a stale one, the client takes a new token. That proves that it still runs, so it is concurrent with the other command and may follow it. Policy commands also hold a FIFO lock from before their parsing.

**Tests.** `tests/cluster/test_command_order.py` holds a request, or drops a reply, in a proxy. Without the fix, all five kinds of command undo the later one in both cases. `tests/unit/controller/command_order_test.cpp` covers changes of leader, snapshots and the history's limit.

**Cost.** One more HTTP request per command. A command that changes nothing now commits an entry. A snapshot grows by up to 1,024 records of about 25 bytes per scope; the new fields are optional, so older logs open unchanged. A policy command waits for the parsing of an earlier one, even an interrupted one.

**Designs that were rejected before they were built.**

- A request id alone stops repetitions, but not a delayed first attempt.
- Cancelling a command when its connection closes misses a client whose host lost power.
- A base version alone makes concurrent commands refuse each other, and a stream of `policy add`s would starve a large load.
- Skipping the record of a command that changes nothing leaves the likeliest case open: an operator interrupts a load, and loads the old file again.
