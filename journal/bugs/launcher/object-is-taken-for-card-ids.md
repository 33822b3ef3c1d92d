# The API took an object's values for card ids

**Found by** an independent test of the operator's tools.

**How it showed.** `POST /v1/cards/remove` with `{"ids": {"a": 1}}` removed card 1.

**Cause.** The JSON library also iterates over an object or a number.

**Fix.** `ids` must be an array. `test_malformed_requests_are_rejected` shows it.
