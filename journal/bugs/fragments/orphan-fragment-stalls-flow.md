# An orphan stalled its flow, and denied frames filled the bridge's buffer

Superseded in part by [Fragments: reassemble the headers at one owner](../../decisions/fragment-reassembly.md): there are no fragment records to read.

**Found by.** An independent test of the bridge.

**Symptom.** The fragments last, first, last delayed a saved flow by 500 ms. A denied flow that repeated them made other
connections lose 31% of their frames.

**Cause.** The bridge had its own, different idea of a datagram, and put a duplicate into a flow although the client took it for
an orphan. Every later frame of the flow, also a denied one, kept its buffer meanwhile. Two more paths held a first fragment: the
wait of up to `max_hold_ms` / 4 for an older datagram with its identifier, and a stream of duplicates of which one was always
undecided.

**Fix.** The client names the pending fragment that a new one continues, and only then does it join that flow. It takes its
predecessor's verdict without a read, so it cannot be an orphan. A frame that is not accepted is freed at its verdict. While a
datagram waits for an older one, its fragments that are in order get their verdict, and only the record waits. A duplicate of an
undecided first fragment shares its request.

**Test.** `denied_frame_frees_its_buffer_while_its_flow_waits`; `only_a_fragment_that_continues_a_pending_one_has_a_predecessor`,
`denied_orphan_does_not_delay_the_next_datagram` and `repeated_first_fragments_do_not_accumulate` in `fragment_tracker_test.cpp`.

**Cost.** One more method of `Client`. If the delayed write fails, the first fragment already has `accept`, and not `timeout`.

**Rejected and remaining.** Not waiting for the older datagram would give its orphans the newer one's verdict.
