# `replay` overloaded cards that lack CPU time

**Found by** an independent test of `replay` with fragments. Whole datagrams show it too.

**Symptom.** On a busy machine, 200,000 new flows to one address left `status` critical, with 19 to 74% of all attempts refused. The printed verdicts were right, because they are retried.

**Cause.** The replay pauses so that no card has a long queue for 200 ms. The pause counted from the last submission, and a slow card spent it on the 4,096 packets in flight.

**Fix.** The pause counts from the last verdict. **Test.** `scan_does_not_overload_a_card_that_needs_the_pause_for_its_queue`. **Cost.** Each pause is one round trip longer.

**Second fix.** A card that needs over 100 ms for those packets was busy for 200 ms in a row anyway. So the active interval is 150 ms less the last pause's wait for its verdicts, between 10 and 100 ms, and the first is 10 ms.
`scan_does_not_overload_a_starved_card` failed before. A card that needs about 190 ms for the packets in flight still refuses some, which the replay retries.

**Without the fix.** `scan_does_not_overload_a_card_that_needs_the_pause_for_its_queue` fails.
