# A device's alternative name bypassed its rules

**Found by.** An independent test of the clients and connectors.

**Symptom.** A bridge that was started with an alternative name forwarded 100 of 100 datagrams that `iifname` denied.

**Cause.** The argument served as the name, and the kernel resolves alternative names too.

**Fix.** The name comes from the device's index.

**Test.** `test_rules_match_the_primary_name_of_a_device` in `test_bridge_environment.py`.

**Cost.** A rule must use the primary name.
