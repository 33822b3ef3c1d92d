# A repeated `up` chose another relay port

**Found by** an independent test of the operator's tools.

**How it showed.** Another process had TCP port 7403 while the first host booted. `up` took 7404, half rejoined, and 68 to 100% of the other hosts' saved packets failed.

**Cause.** The relays' ports are the same on every host, but `up` allocated them like those of a card.

**Fix.** With a fixed `--port`, they follow from it and from the local etcd members. If one is in use, `up` fails, as `join` does.

**Test.** `test_repeated_up_does_not_evade_a_relay_port_in_use`.

**Cost.** A first start on such a machine needs `--relay-port`.
