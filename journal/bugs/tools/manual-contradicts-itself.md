# The manual contradicted itself

**Found by** a comparison of the promises in the README, the manual and the headers.

**Cause.** Each page was written with another change, and no test reads the text.

| One page said | Another said | Fix |
|---|---|---|
| A connection survives the failure of any host | Both copies can be on a large host | Both give the largest host's share |
| Only a large host has both copies | A repair can also put them on one host | [The product changed](../placement/copies-share-a-host-needlessly.md) |
| No failure leaves a card 15% above the mean | Owned load has three exceptions | The first is about held load, and links to the second |
| A slow card is failed over within a second | Only if it has lost half of its speed | The changelog has that condition |
| No attempt acts after its verdict | Except with one copy | [Its own file](manual-disagrees-on-second-attempts.md) |
| A slow card delays only its own packets | It delays others by 250 µs, or fills a client's window | The pages of the architecture and the bridge say so |
| Only its owner may read a key file | Its group may | [The product changed](../monitoring/group-can-read-key-file.md) |
| Every valid packet restarts the idle timer | Ignored TCP and SCTP packets do not | The first names the exception |
| The bridge passes only neighbor discovery unchecked | Also multicast listener discovery and `--pass-ether-type` | The guarantees list all three |
| A segment without a record is dropped | A policy can accept it | The first says that it is `ct state invalid` |
| `up` requires 180 bytes per connection | Plan for 192 | [Both were too low](../launcher/memory-check-too-low.md) |
| `flowring restart ID` | Only `flowring card restart ID` exists | The first is corrected |
| `timeout` means no verdict within `max_hold_ms` | A refused second attempt gets it too | The header says so |

**Test.** None. An independent reading of the corrected pages still found the first and the sixth row, in `deployment.md` and `bridge.md`. Those are corrected too.
