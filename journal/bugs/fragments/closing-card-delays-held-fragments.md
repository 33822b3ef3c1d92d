# A planned restart of an interface card delayed a spread datagram by 52 ms

**Found by** the simulator, in 1 of about 90,000 seeds: 610022423 on cbc78b2b.

**Cause.** A closing interface card does not wait for its fragment requests, since their datagram may need a fragment that it rejects. A client on another host did not notice the exit.
It kept the session for the suspicion timeout, although it was already connected to the card's next process, and only then sent the requests again.

**Fix.** A client leaves a closing card that has only fragment requests as soon as it has a better one. Other packets still wait for that card's verdicts, so none is sent twice.

**Not chosen.** Taking a new process at the same address as proof of the exit would not cover a card that is removed for good.

**Test.** `held_fragment_leaves_a_closing_card_whose_exit_goes_unnoticed` failed before the change, and the seed passes after it.

**Cost.** One scan of the client's batches in each tick, while a session is closing. The packet path is unchanged.
