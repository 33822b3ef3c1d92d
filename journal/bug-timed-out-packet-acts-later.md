# A packet that timed out can act after a second failure

**Open. Found by** a comparison of the manual's exceptions with the promises.

**Symptom.** A deletion or RST reaches only the owner, and gets `timeout`. The replica takes over and accepts the connection's next packets. If it dies before its repair ends, the merge of the old owner's copy ends the connection.

**Cause.** The successor answers a steady record without a write (rule 9), so nothing overrides the retired copy's unacknowledged entry. The old owner has not kept the previous value.

**Test.** `deletion_that_timed_out_does_not_act_after_a_later_packet` is expected to fail.

**Attempt.** With `may_lack_writes` true whenever the old owner is alive, the successor gives no verdict before the new replica has the record. In the simulation at 70% load, that raised the delay of a pause
from 26 to 37 ms, and no saved packet gets a verdict while the new replica is unreachable. It was not kept: this test and six others require an answer without a write, and their replacements were not written.
