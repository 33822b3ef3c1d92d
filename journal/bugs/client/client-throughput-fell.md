# One client's packet rate fell to about 40%

Superseded in part by [resent-packets.md](../../decisions/resent-packets.md), which removes the client's sequencer.

**Open. Found by** an independent comparison with the previous release.

**Symptom.** With 3 + 1 cards on four shared CPUs, `generate --packet-rate max --workers 1` reached 6.6 to 13.6 M packets/s, against 17.3 to 29.6 before.
It was slower in all 13 alternating pairs of three workloads. `short-tcp` lost about 9%. The [full chassis](../../decisions/figures-of-0.3.0.md#cost-of-the-fixes-in-030) has about half of its rate.
A flood of RSTs limits a client to 1.3 M packets/s, against 24 M before.

**Probable cause,** from a profile and not bisected: [`ConnectionSequencer`](../resends/resent-packet-acts-twice.md) adds every packet to a hash table and removes it again.
The generator's check of the verdicts also takes five times as many samples, perhaps because result groups are split.

**Fix.** None was tried. Plain data packets could bypass the table and keep their result groups.

**Test.** None, since tests assert no wall-clock rates. The command above shows it.
