# `conntrack -I` reported a record that it had not created

**Found by.** An independent test of the operator's tools.

**How it showed.** With the owner paused, `-I` of an existing tuple exited with 0 and changed nothing.

**Cause.** A load that was re-sent, or repeated after a timeout, took any record for that of its first attempt.

**Fix.** A re-sent load claims only a record with its own state, flags and time, to the second. After a timeout, `-I` exits with 1 and says that an earlier attempt may have created the record.

**Tests.** `resent_creation_claims_only_the_record_that_it_describes`.

**Cost.** In a failover, `-I` can report its own record as existing if packets have changed it meanwhile.
