# RST validation is weaker than Linux's

**Status: open.** No fix has been built. [reset-validation.md](reset-validation.md) has the earlier designs.

**Found by** an independent audit, and comparisons with the kernel.

**Symptom.** A forged ACK and an RST with its number close a connection. After a failover, a right RST closes nothing until its receiver's next ACK.

**Cause.** A descriptor has one number, so a record knows the acknowledgements but not the data that was sent. Most advances are not replicated.

**Options.** The first case needs each segment's end in the descriptor and in the record. The second needs a replicated write for each advancing ACK, which is most TCP packets.

**Tests.** `acknowledgement_of_unsent_data_verifies_no_reset` and `right_reset_closes_after_a_failover` are expected to fail.
