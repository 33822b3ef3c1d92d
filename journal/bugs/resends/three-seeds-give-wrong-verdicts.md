# Three simulator seeds give a wrong verdict

Fixed. The causes are in the entries on [111023299](short-request-overtakes-a-held-one.md), [112001471](../connections/acknowledgement-verified-a-reset-and-was-dropped.md)
and [the fragments](../fragments/fragment-timeout-runs-during-a-failure.md); `grep -l SEED journal/*` finds the others. The rest of this entry is from before the analysis.

51,000 new seeds ran on e52a7305: 30,000 plain from 111000000, 17,000 `--embedded` from 112000000, and 4,000 `--domains` from 113000000.
Twenty failed. Each seed replays only on that commit's code, because most changes alter the schedules.

| Seed | The checker's report |
|---|---|
| 111023299 | **Wrong verdict.** A server's datagram gets `new` just after re-sent deletions and datagrams of two ingresses. Several faults overlap |
| `--embedded` 112001471 | **Wrong verdict.** A re-sent TCP data segment gets `drop unknown`, **under a single fault** |
| `--embedded` 112009905 | **Wrong verdict.** A re-sent TCP data segment gets `drop invalid` |
| 111016763 | A TCP data segment that its client re-sent times out needlessly |
| 111004977, 111005119, 111010339, 111011330, 111017192, 111017352, 111018937, 111026912; `--embedded` 112002325, 112004042, 112005507, 112006883, 112008831, 112012143, 112015110; `--domains` 113000947 | A datagram's fragments get a needless drop, refusal or timeout. All are the known case, which is [fixed](../../decisions/one-timeout-for-fragments.md) |

All three wrong verdicts involve re-sent packets. Whether the product or the checker is wrong is not known, so they count as the product's.

In 112001471 the owner pauses. One ingress re-sends the server's ACK of 3000, and another an RST with that number, a SYN and a second RST. The first RST closes, which takes that ACK,
but the ACK itself is dropped as unknown. A guess: its number applied once before the RST, and its verdict came from a second attempt after the close.
