# One start with another port made a cluster with controller peers unstartable

**Found by** an independent test of the operator's tools.

**How it showed.** After `up --controller-peers` with another `--port`, that start and every later one timed out, also with the original commands.

**Cause.** `up` kept the ports of its etcd data, but `join` derived them from the new controller port. Both peers took their data for another cluster's, and moved it aside.

**Fix.** `up` refuses a port that does not fit its etcd data, as it does an address.

**Test.** `test_peers_do_not_start_with_another_port`.

**Cost.** Changing the port of such a cluster needs a new directory on the first host, and the saved policy and settings.
