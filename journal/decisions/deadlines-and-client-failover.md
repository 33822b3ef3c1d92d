# Deadlines, silence and order between a client and the cards

These choices come from counterexamples, which are now unit tests, not from timings.

## A deadline can reorder packets

A request from a paused sender must not act much later, so it carries a deadline on the receiver's
clock. If a receiver stalls for about that long, it rejects batch 1 and accepts batch 2, and a data
packet overtakes its SYN.

| Option | Outcome |
|---|---|
| No batch has a later deadline than the oldest unanswered one | Under continuous load the deadline never advances. |
| Go-back-N: after a late batch, ignore all until it comes again | Chosen from client to interface card, where the deadline is one suspicion timeout. It doubles with each rejection, or a link with a longer queue would never deliver. |
| The deadline is the moment at which the oldest packet times out anyway | Chosen from interface card to service card: no state per sender, and no packet is delivered after its `timeout`. Younger packets in such a batch can still be overtaken. |

An audit saw that: five packets overtook their connection's first one after a cut of 5 s. Go-back-N to the service card was not
built. Under a standing backlog, the oldest packet of every repetition is about to expire, so nothing would be delivered. The interface card
now refuses a late batch's packets if the next batch was in time. They had no effect, so the order holds, and the simulator checks it in every run.
Only a scripted schedule reaches the case; 20,000 seeds passed without the refusal.

The peer's clock is a lower bound: the highest earlier reading plus 99% of the elapsed time. Using
only the last reading would reject every batch after the sender itself had been paused.

## Silence is counted in ticks

Comparing time stamps blames a peer for one's own stall. Restarting the wait after a stall never
detects anything in an application that always polls slowly. So silence is counted in ticks of 1/8
of the suspicion timeout, at most one per duty cycle. Detection takes up to 1/8 longer.

Two kinds of failure escaped the first rule, "no message for one timeout":

- A service card defers a reply and then pauses. Nothing is unanswered, so only the heartbeat
  timeout would notice, after the packet has timed out. The interface card now sends an empty batch.
- Only the direction from client to card is cut, and the card's keep-alives still arrive. They now
  count only if they acknowledge a further batch, or all of them.

## Moving an ingress

When a card joins, drains or recovers, an ingress waits for its previous card's verdicts before it
uses the new one. A later fragment can wait 500 ms, possibly for a first fragment that is queued
behind this barrier, so the barrier ignores later fragments.

A client does not abandon its last card before `max_hold_ms`: the link delivers after the outage,
and sending again would only create duplicates.

## Refusal under overload

Refusing by packet age would refuse new connections after every failover, since the moved packets
are old, and so break promise 4. The queueing delay therefore counts only the time for which a
service card has been answering without emptying its queue.

## On real processes

One run per transport at 500,000 packets/s, on a busy machine: an interface card was paused for
0.3 s and for 1.4 s, a second was removed and a third killed. No verdict was wrong, refused or
missing. The worst delay was 34 ms over shared memory and 30 ms over UDP.
