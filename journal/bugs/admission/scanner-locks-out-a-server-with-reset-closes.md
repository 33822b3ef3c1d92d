# A scanner locked out a server whose clients close with an RST

**Found by** an independent test of the changes to admission control.

**Symptom.** While one source's scan of other addresses filled the unconfirmed quota, half of the SYNs to a healthy server were refused.
Its clients finished every handshake, and closed with an RST.

**Cause.** The sample of held records counted every `CLOSE` record as an attempt, also that of a confirmed connection.
The count was also compared with the quota's room, of which closed records take nothing.

**Fix.** The quota's limit counts only unconfirmed records. The limit of a nearly full table also counts closed records that lack
an acknowledgement from either side. Both limits are checked, since their counts now differ.

**Test.** `test_scan_does_not_lock_out_a_server_whose_clients_close_with_a_reset`, for each limit.

**Cost.** One more hash table for the sample, used only while room is short. A flood that sends an ACK before its RST counts as confirmed,
like one that sends no RST.
