# A timeout that was lowered and restored ended idle loaded records

**Found by** an independent test of the changes to expiry.

**Symptom.** The established timeout was 15 s for two seconds, and then 7,440 s again. Loaded connections expired 15 s after the first change,
while equally idle ones that packets had opened survived.

**Cause.** The sweep cut a listed deadline to the lowered timeout by writing another deadline, which no setting affects.

**Fix.** It writes an exact idle time of 0, as a load does for a listed time above the timeout. The record then follows later settings.

**Test.** `test_loaded_record_follows_a_restored_timeout`.

**Cost.** After such a pair of changes the record has the whole restored timeout, which can exceed its listed time. A record has no room for both times.
