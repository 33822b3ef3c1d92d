# No cluster started on an IPv6 address with a letter

**Found by** an independent test of the operator's tools.

**Symptom.** `up --address 2001:db8::1` and `join` failed after their timeout: the controller "does not answer". An address of decimal digits worked.

**Cause.** The URL parser of cpp-httplib 0.11.4 takes only digits and colons in brackets, and treats any other URL as a host name.

**Fix.** The commands' clients of the controller and of etcd pass the address and the port, and no URL.

**Test.** `test_hosts_with_hexadecimal_addresses_form_a_cluster`, with each store.

**Cost.** None.
