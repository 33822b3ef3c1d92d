# A paused card locked out all local clients

**Found by** an independent test of resource limits.

**Symptom.** Without root, beside one paused interface card, the 343rd short-lived client and every later one could not connect to
the healthy cards. A long-running client lost the cluster once its links were reopened.

**Cause.** A node sends three descriptors when it opens a shared memory link. They stay in the paused card's backlog after the
client's exit. `sendmsg` fails with `ETOOMANYREFS` while the user has more descriptors in flight than the sender's `RLIMIT_NOFILE`.
The transport took that for temporary, and tried again for ever.

**Fix.** After that error the link uses UDP, as for any process that cannot share memory, and a warning names the likely cause.

**Rejected.** Sending the descriptors only after the peer has accepted would keep them out of the backlog. But a link would then need
another poll of its opener, and would lose the messages of a node that sends and exits.

**Test.** `descriptors_in_flight_to_a_paused_node_lock_out_no_client`.

**Cost.** Such a link is slower, and stays on UDP until it is reopened. The descriptors remain in flight until the card resumes or
exits. Until then, a new embedded client with the same limit uses direct links in place of its host's relays.
