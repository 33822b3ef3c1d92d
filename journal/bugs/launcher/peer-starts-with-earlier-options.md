# A waiting controller peer started the cluster with an earlier `up`'s options

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** `up --controller-peers` was stopped and repeated with another `--set`. The cluster started with the first value.

**Cause.** A peer copies the first controller's options when it joins, and any controller could start the cluster.

**Fix.** Only a controller of the first host starts a new table. The peers still continue a running cluster.
They refuse a forced removal before the start, and a command without a leader now tries every controller in turn; it used to repeat the last one.

**Test.** `test_waiting_peer_does_not_start_with_the_options_of_an_earlier_up`.

**Cost.** The first host must run until the start. It already had to allocate the ids.
