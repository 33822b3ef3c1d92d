# A picked-up record ignored its client's RST and FIN

**Found by.** An independent check of recorded client histories.

**How it showed.** After the RST and one late reply, the record was `ESTABLISHED` for 7,440 s. After both FINs it was `CLOSE_WAIT`.

**Cause.** Until the first reply, no packet of the client changed the record.

**Fix.** An RST aborts the record, and a FIN is remembered for the first reply.

**Tests.** `client_reset_ends_an_unreplied_pickup`, `client_fin_counts_before_the_first_reply_of_a_pickup`. `one_side_alone_cannot_confirm_a_picked_up_connection` expected 240 s after the RST, so it now sends the RST earlier.

**Cost.** None.

**Failed attempt.** The RST first led to `kClosed`. That test showed that a flood would then leave the unconfirmed quota, so the record stays `kUnreplied`, with a flag.
