# A parallel test took the port of a dead host

**Found by** CI, in `test_down_does_not_count_the_copies_of_a_crashed_host`.

**Symptom.** `restart --crashed` failed. The controller logged `Address already in use`, and another cluster's controller answered on its port.

**Cause.** `up` chooses a random first port at least 48 away from every bound UDP port. The test kills all processes of 127.0.0.1 for several seconds, so another test's `up` could choose their ports. The product did right: it named the foreign certificate, and exited with 1.

**Fix.** `Cluster.run_up` binds one UDP port just below the controller's until the test ends. No limit, timing or assertion changed.

**A second cause.** On a busy machine the same test failed twice with a `lost_partition_count` above 0. In the run whose logs were kept, a healthy card of the second host was suspected while the records were loaded ("overdue by 35 ms, and it did not answer a probe"), and the test killed the first host during the repair. That is two failures, for which a loss is declared. The test now waits until every card is active and every partition has copies on both hosts, which is the condition of a single failure. Its assertions are unchanged. The wrong suspicion is not fixed: it is among the README's known issues.
