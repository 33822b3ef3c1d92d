# `replay` delayed fragments past their record's timeout, and did not retry them

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the clients.

**Symptom.** A capture with only the first fragments of a tunnel ran at 400 packets/s, and a fragmented DNS answer behind it got `drop policy`.
Of 200,000 fragmented first packets to one address, up to 81% were `refused overload`.

**Cause.** A fragment waited for every earlier packet of the capture, while its query ran ahead, so the record expired in between. Fragments never travelled
in both directions at once, and were never submitted again.

**Fix.** A fragment waits only for its connection and for the previous fragment with its addresses and identifier. First fragments count as data packets.
Fragments of connectionless protocols are retried like whole datagrams.

**Tests.** `fragment_does_not_wait_for_another_connection`, `refused_fragments_of_a_datagram_can_be_submitted_again`, `fragments_of_a_datagram_are_submitted_together_in_any_order`.

An independent test of this fix still lost 49 of 1,000 answers with `--verify-checksums`: verified first fragments were no data packets, and a fragment also waited for another datagram
in its hash bucket. Neither holds any longer. A fragment that a pause had separated from its refused first one also became an orphan.
An orphan is now submitted again if any packet was refused during its wait (`orphan_is_retried_only_if_a_packet_was_refused_during_its_wait`).

The same test then found that a retry mixed datagrams with one identifier, so denied fragments got `accept`. A fragment is now final once a later datagram with its key has been read
(`fragment_is_not_submitted_again_after_its_identifier_was_reused`). Fragments that precede their first now wait for that one, and not for all earlier packets.

**Cost.** In an overload, a capture that reuses identifiers quickly still gets `refused overload`.

**Without the fixes.** Each part was undone alone. Two had no test, and got one.

| Part | Tests that fail |
|---|---|
| The first fix | `fragment_does_not_wait_for_another_connection`, `refused_fragments_of_a_datagram_can_be_submitted_again` |
| First fragments are data packets, also verified ones | Only the added `first_fragments_of_both_directions_take_few_round_trips` |
| An invalid one restores the order of the directions | Only the added `invalid_first_fragments_keep_the_order_of_the_directions` |
| No wait for another datagram of the bucket; early fragments wait for their first | `fragment_does_not_wait_for_another_connection`, for each |
| The retry of an orphan | `orphan_is_retried_only_if_a_packet_was_refused_during_its_wait` |
| No retry after an identifier's reuse | `fragment_is_not_submitted_again_after_its_identifier_was_reused` |

The last two tests check the conditions. None checks that `replay.cpp` uses them.
