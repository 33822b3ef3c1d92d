# A loaded closed record had the timeout of an open one

**Found by** a load of Linux's listing, whose closed connections have up to 120 s.

**Symptom.** A `TIME_WAIT` or `LAST_ACK` line of 118 s kept that time, and had 239 s after one ACK, where the manual says 10 s.
A search over all states and three further packets found two relatives: after an RST that nothing verifies, those records and the half-closed ones had 7,440 s.

**Cause.** The timeout follows the FIN flags, not the state, because a retransmitted FIN advances the state. A loaded record has no FIN flags.

| Fix | Verdict |
|---|---|
| Set both FIN flags | Between two loads they count the FINs of the tuple's next connection ([why](fin-between-loads-closes-the-successor.md)), which would inherit both and end. |
| Take a listed record in those states for closed | A listed `FIN_WAIT` gets there by one retransmitted FIN, and a SYN clears `kListedFlag`. |
| Guess the side of a half-closed record's FIN at the RST | A wrong guess and a retransmitted FIN end a live connection. |
| **One bit each for "loaded as closed" and "loaded as half-closed"** | Chosen. Both bits had no meaning in the states that need them. |

The rule needs a listing whose `TIME_WAIT` means closed. Flowring showed it, as Linux does, for a half-closed connection with a retransmitted FIN, which a load would now have cut to 10 s.
Such a record is therefore listed as `CLOSE_WAIT`.

**Tests.** `no_packet_gives_a_loaded_record_more_than_the_timeout_of_its_state`, `closed_connection_of_linux_is_cut_to_the_closed_timeout`,
`connection_with_a_retransmitted_fin_stays_half_closed_after_a_load`, `retransmitted_fin_closes_no_half_closed_connection`.

**Cost.** Nothing on the steady path; two comparisons for a closing TCP record. From a listing of Linux or 0.3.0, a half-closed connection with a retransmitted FIN
ends after 10 idle seconds. The successor of a `TIME_WAIT` line passes on that record for 10 s instead of 120, and then waits for the second load like any new connection.

**Not fixable.** A half-closed line and one more FIN keep 240 s: the same packets occur if that FIN is a retransmission.
