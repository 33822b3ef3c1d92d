# `down` stopped in the middle of a move

**Found by.** An independent test of the operator's tools.

**Symptom.** One of two remaining cards paused for 6 s while two hosts ran `down`. Both warned and stopped,
and 31% of the connections were lost.

**Cause.** Each repetition of the request ran the removal check again, and any refusal or stall ended the
drain and stopped the cards.

**Fix.** A refusal is repeated like any other failure, and never permits a stop by itself. See
[down-skips-the-move.md](down-skips-the-move.md). Suspected cards count as remaining, because they may
return.

**Tests.** `test_down_waits_while_paused_cards_prevent_the_move`.

**Cost.** The last running host's `down` fails if another host vanished without a drain and is only suspected.

**Rejected.** Skipping the check for cards that already drain fixes this trigger, but not a pause that begins
before the first request.
