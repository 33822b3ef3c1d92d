# A delayed clock reading turns a drop into a refusal

Fixed. It gave no wrong verdict, and the packet would not have passed.

`--embedded` seed 122002796, on 0620d2c9 and on e0e749c5, was the only failure of 6,000 new seeds: 3,000 plain from 121000000, and 3,000 `--embedded` from 122000000.

1. A cut of a service card's output delays one reply by 294 ms. `max_hold_ms` is 300. The reply's clock reading is the client's newest for that card.
2. The card rejoins. The client's next batch, 100 ms later, has a deadline that is 294 ms too early, and so is just in time.
3. The card derives the packet's age from that deadline: at most 306 ms, although it is 1 ms. The policy denies the datagram, which has no record.
   [Rule 6](../../../docs/protocol.md#service-cards) refuses instead of dropping such a packet from 291 ms on. The checker permits no refusal after a single fault.

It takes a reading that is stale by about 94% to 100% of `max_hold_ms`. A staler one makes the batch late, and its second attempt has a fresh reading.

Only a link's first reading, or the first after 10 s, can do this: `PeerClock` keeps the better of the old bound and the new one.

## Fix

A link without a reading ignores those of its replies if its oldest unanswered batch was sent more than half of `max_hold_ms` ago. Its next batch then has no deadline, and the redirect brings another reading.
The link uses that one whatever its delay, so a link whose round trips are all that long loses one round trip, and does not starve.

- Ignoring only the first delayed reply is not enough: a second batch in flight brings an equally stale reading.
- Ignoring every slow reply starves an overloaded link.

`delayed_first_readings_date_no_request` failed before the fix, and so did the seed. `link_whose_replies_are_all_slow_uses_its_second_reading` covers the overload.
The cost is one test per message.
