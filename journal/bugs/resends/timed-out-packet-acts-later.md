# A packet that timed out can act after a second failure

What this entry leaves open is now a [documented limit](../../decisions/limits-after-two-failures.md).

**Open. Found by** a comparison of the manual's exceptions with the promises.

**Symptom.** A deletion or RST reaches only the owner, and gets `timeout`. The replica takes over and accepts the connection's next packets. If it dies before its repair ends, the merge of the old owner's copy ends the connection.

**Cause.** The successor answers a steady record without a write (rule 9), so nothing overrides the retired copy's unacknowledged entry. The old owner has not kept the previous value.

**Test.** `deletion_that_timed_out_does_not_act_after_a_later_packet` is expected to fail.

**Why any fix delays a failover.** The successor cannot know which records have such a write, and the old owner, which may be cut off, cannot know that the successor has answered for them. So the successor
must store each record on the new replica before its first verdict, or the old owner must keep the previous value of every unacknowledged write. That undo log was not built: it adds work to each write,
and must not undo a write whose acknowledgement alone was lost, although the old owner cannot tell.

**Failed attempt.** With `may_lack_writes` true whenever the old owner is alive, the successor gave no verdict before the new replica had the record. That broke a promise for a single failure:
in `slow_service_card_loses_its_load`, saved packets waited 200 ms against a limit of 25. The delay of a pause at 70% load rose from 26 to 37 ms. It was undone, because the bug needs two failures and a packet whose effect is reported as unknown.

**A design that was not built.** The owner could change a steady record only after the replica has acknowledged a write that makes it unsteady, so that the successor writes before its first verdict.
Each close would then hold its partition for a round trip, and rule 9 would have to judge the record before the packet restores its steady flag.

**An undo log, designed but not built.** The old owner need not tell whether only the acknowledgement was lost. A successor that has a close finds an unsteady record, and gives no verdict before the new replica has it, so undoing that close in the retired copy contradicts nothing.
Its results must become indeterminate. A deletion needs more: the successor has erased the record and answers a miss without a write, so it must remember each deletion until the owner confirms its acknowledgement. There was no time to build and test that.
