# A successor's FIN between two loads gave `TIME_WAIT`

**Found by.** An independent test of the fixes for reused tuples.

**How it showed.** The first listing had `FIN_WAIT`, and the second the tuple's next connection. That connection's first FIN passed between the loads, and it was recorded as `TIME_WAIT`.

**Cause.** The FIN counted as the predecessor's second one, and made the record the cluster's own, which no listing replaces.

**Fix.** One side's FIN leaves a half-closed listed record replaceable, as it did a closed one. A line of an open connection then inherits the FIN, and a repeated half-closed line changes nothing.
The result is no longer replaceable: a third load used to discard the FIN.

**Tests.** `fin_between_two_loads_counts_for_the_successor_of_a_closing_record`, `repeated_line_keeps_the_second_fin_of_a_closing_record`.

**Cost.** A server's SYN-ACK can still restart the record after one FIN.
