# A stale RST was accepted 680 ms after a failover

Open. `simulator --seed 520017677` reports a wrong verdict on 393c0cb5, as the only one of 104,000 seeds. Whether the cards or the checker are wrong is not analysed. Any change of the code redraws the seed.

| Time, ms | Flow 1, TCP, partition 192 |
|---|---|
| 695 to 934 | The handshake. The client's SYN was re-sent |
| 956 | The client's FIN, the server's data and the server's FIN are accepted, all on one ingress |
| 1,006 | The owner exits, and card 2 takes over at 1,011 |
| 1,432 | The partition moves to card 4. All faults have ended |
| 1,692 | The client's RST with sequence 500, below the acknowledged 1,000, gets `accept/established`. **The checker rejects this** |
| 1,944 | The client's SYN gets `accept/new` |

The record was in `LAST_ACK` when its owner failed. Places to look: `assume_lost_acks()` for a closing record, what a move carries of its flags, and the promotion of records on the steady path (6212ab99).
