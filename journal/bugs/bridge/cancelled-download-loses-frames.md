# A cancelled download lost frames in a failover

Fixed by [resent-packets.md](../../decisions/resent-packets.md), which logs ignored RSTs and removes the client's sequencer. Both tests now pass.

**Found by** an independent test of the bridge.

**Symptom.** Linux clients closed downloads early while a service card paused. In 6 of 16 pauses, 33 to 155 frames got `timeout`.

**Cause.** The kernel answers each segment in flight with an RST. Each RST was a run of its own under rule 17, and over 32 runs get a single attempt.

**Failed attempt.** The RSTs of one direction became one class. The first case then still had 15 timeouts in one of 8 pauses. An independent test found that a re-sent stale RST
was accepted if the right one was [over 16 batches later](../resends/other-ingress-counts-as-a-later-packet.md), so it was undone.

**Test.** `burst_of_resets_survives_a_failure` is expected to fail.

RSTs that alternate with the peer's segments were many runs even then: `resets_between_the_peers_segments_survive_a_failure` is expected to fail.
A later acknowledgement changes the verdict of an ignored RST's second attempt, and neither is a write. Logging such an RST would let a flood of wrong RSTs cause writes. That was not built.
