# The last reachable card accepts a close that it does not store

**Status: open.** No fix has been built.

**Found by** a comparison of the manual's exceptions with the promises.

**Symptom.** While a partition has one copy, a FIN or RST is accepted and a newly denied connection is dropped, but the record stays. The connection is open again once the other cards return.
After a second failure during a repair, a packet or deletion that timed out can also act later.

**Cause.** By design, `answer_without_replica` stores no change, so that a rollback to the suspected copy undoes as little as possible.

**Options.** Refusing a closing packet that would change the record is a small change there. It delays every close until a second card is back, and the fault tests that require the last card to serve
its connections would need equally strict replacements. Storing the close on the one copy keeps those tests, but breaks the promise that this card changes no state.

**Test.** `reset_that_the_last_card_accepts_closes_the_connection` is expected to fail.
