# An embedded client's log restores no other start

**Problem.** After a wrong `init`, the operator stops the second cluster, empties the first host's
directory and repeats `up`. If an embedded client of the second cluster still ran, `up` timed out.
The first guess was that `has_newer_peer` waited for the client's longer log. The controller's log
showed more: it had fetched the client's snapshot, and then took the first cluster's cards for
another cluster's. An empty controller takes the log of whichever process it heard last.

**Options.**

- Tell the operator to stop the clients, as the manual did. Nothing names a forgotten one.
- Remember the abandoned generation, as 0.3.0 did. An empty directory remembers nothing.
- Take no log from a client while the controller has none. With a restored backup both clusters
  share a cluster id, so the client's longer log could still replace the restored one.
- Chosen: ignore an embedded card whose log is longer and of another start generation. An empty
  controller has generation 0, so this includes the previous option. The leader answers with a
  removal, after which the client joins again.

The member list cannot tell which sender is embedded, since it is missing or of another start, so
each control message of such a card says so. No data message changes.

**Cost.** If the store is lost and only a client still runs, its log no longer restores the policy
and the settings. No connection depends on that: every service card has stopped.
