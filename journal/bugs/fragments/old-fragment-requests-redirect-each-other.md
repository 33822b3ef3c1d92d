# Old fragment requests redirected each other until their owner was suspected

On 1c1bd114, about 3 of 11,500 seeds failed with "a leaked retired copy": 101000723, 101001863, and 103000467 with `--domains`. No copy leaked. An idle
card was suspected as slow after the faults had ended, and its copy became a backup while the checker expected a settled cluster.

Since 5722af02 an owner redirects a request that may be `max_hold_ms` old when another fragment of its datagram arrives. It counts the age from the
submission. The interface card counted it from the arrival, which is later for a request that its client has re-sent. So it sent the request
again, which made the owner redirect the other fragment. In one trace this repeated once per round trip until the requests were 590 ms old, and
the owner was suspected because "packets kept waiting over 50 ms for it".

| Option | Result |
|---|---|
| The owner answers `timeout`, as before 5722af02 | Its age is only an upper bound, which failed 1 of 14,000 seeds |
| The slow-card check ignores fragment requests | The loop would remain, with a replicated write for each attempt |
| The interface card ends a redirected fragment request with `timeout` once `max_hold_ms` has passed since its submission | Chosen |

The loop remains possible for as long as the owner overestimates the age, which includes its margin of a 32nd of `max_hold_ms`.

`redirected_request_that_is_older_than_max_hold_is_not_sent_again` failed before the change, and the three seeds pass with it.
The new comparison runs only for a redirected request. Its cost was not measured.
