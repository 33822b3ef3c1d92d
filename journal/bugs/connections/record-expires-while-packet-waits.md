# A record expired while its packet waited

Superseded by [one expiry predicate](../../decisions/one-expiry-predicate.md): a record outlasts its timeout by `max_hold_ms`.

**Found by.** An independent check of recorded client histories.

**How it showed.** Keepalives were submitted 700 ms before the idle timeout, while one card was paused. Half of 400 got `drop unknown`, and their connections ended.

**Cause.** The owner and the sweep judged expiry by the present time, so the wait for a failover counted as idle time.

**Fix.** A packet is judged at the time of its submission. The client sends that time to the interface card. That card adds each request's wait to a batch, if one has waited for 1 ms or more, and the owner derives the time in transit from the batch's deadline. The sweep deletes only what expired at least `max_hold_ms` ago.

An independent check of client histories then found that the wait in the client's `ConnectionSequencer` still counted: 150 of 150 connections were lost when a data packet waited behind an ICMP error or a wrong RST. So did the time of a packet's earlier steps. A released packet and each later step now carry that wait, and share a batch only if it is equal. So does a wait [behind a payload](payload-hides-the-wait-of-the-next-packet.md).

That wait was first measured on the polling clock, which advances in ticks and omits long gaps. An independent test of the fix then lost 100 of 100 connections to a timely HEARTBEAT with a 500 ms gap between its two steps, and to a FIN with a stall of less than a tick. It is now the [real time](packet-is-dated-before-its-submission.md) since the submission (`record_does_not_expire_between_the_polls_for_two_steps`). Letting the preparation restart the timer was rejected, because a refused packet must have no effect.

**Tests.** `RecordExpiryTest.record_does_not_expire_*`, `sweep_keeps_a_record_whose_packet_waits_in_an_interface_card` and `late_packet_does_not_share_the_wait_of_an_earlier_one`.

**Cost.** An expired record occupies memory and quota for `max_hold_ms` longer. A large card's pass is that much shorter, down to 5 s, so it still deletes within 10 s. A client's batch grows by 8 bytes, and a request that has waited by 2. Speed was not measured.

**Failed attempts.**

- One time for each batch, that of its oldest packet. A packet that was submitted after the expiry then shared it, and 4 of 6,000 simulator seeds failed.
- Wrong guess: that a batch's deadline includes the wait in the client. It starts at the interface card.
- Adding `max_hold_ms` to every timeout was not built, because verdicts would differ from Linux's without any fault.

**What remains.** A listing can see the record as expired while the older packet still waits. A packet whose record is deleted meanwhile [is refused](waiting-packet-is-dropped-as-unknown.md). A small card misses the documented deletion within 1 s by up to `max_hold_ms` (`small_card_deletes_an_expired_record_within_a_second`), because an owner cannot know that a packet waits elsewhere. That test is expected to fail.

**Why deletion within a second is impossible.** Take two runs that are equal at the owner until one second after a record's expiry. In one, a packet was submitted just before the expiry, and is held by a paused interface card for the default `max_hold_ms` of 1 s.
The owner must still have the record in that run, so it has it in the other too, and cannot have deleted it in under a second. A shorter pass only approaches `max_hold_ms`. Without a fault, every client and interface card would have to report its oldest pending packet to every owner.
