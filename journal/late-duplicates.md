# Late duplicates of a handshake

## Problem

One chassis run without any injected fault ended with 1,853 timeouts and 3 lost connections of 150 M. Its log was not
kept. The cards had stalled often while they filled (`failover-stalls.md`).

1. A client abandons a stalled interface card, and sends a SYN again through another.
2. The same happens to the SYN-ACK, at a second card. The ACK establishes the connection.
3. Both cards resume, and forward the first attempts, which they had admitted before they stalled.
4. As in Linux, a SYN and a SYN-ACK on an established connection restart it in `SYN_RECV`. No ACK follows, so an idle
   connection expires after 10 s.

Pausing six interface cards at random, for 12-60 ms each, lost 3 connections in one of two runs. A temporary log line
counted exactly 3 transitions of step 4. That the chassis run had the same cause is likely, but not proven. The soaks inject one
fault at a time, and this needs two.

## Options

| Option | Outcome |
|---|---|
| An interface card discards its packets after a stall | Not built: it can stall between that check and sending |
| Recognize the duplicate by its acknowledgement number | Not built: a new owner does not know the number |
| **An established record stays established, and forgets its sequence numbers** | Built |

A real restart then keeps the long timeout, which the record had anyway.
