# A policy with device rules misjudged loaded records

**Found by.** An independent test of the operator's tools.

**How it showed.** After a listing, a load and traffic, a policy with `iifname` rules ended 500 permitted connections and kept 500 denied ones.

**Cause.** A listing has no devices, and nothing gave them to the record later.

**Fix.** A loaded record without devices takes those of its first original-direction packet that the policy would admit as new, as a write. Until then, packets with devices do not make it steady. A repeated load with devices adds them too.

**Tests.** `loaded_record_takes_the_devices_of_its_first_permitted_original_packet`, `repeated_load_adds_devices`.

**Cost.** One write for each loaded connection.

**What remains.** A policy load still judges a record without devices if its client has sent nothing since (`device_rule_keeps_a_loaded_connection_whose_client_is_silent`, expected to fail). A reply's devices are not used, because routing may be asymmetric.
