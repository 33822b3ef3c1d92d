# A cut from the host of the only interface card fails saved packets

Open.

**Found by** an independent test of cuts on three hosts with two service cards each. About half of a client's saved packets fail while the cut lasts. With an interface card on a second host, none does.

| Across the cut | Cause | A fix would need | Expected failure |
|---|---|---|---|
| An embedded client | The interface card's side stays. The client reaches neither its service cards nor a standalone card | A failover of both hosts' service cards, on the evidence of a client's link | `cut_from_an_embedded_client_fails_no_saved_packet` |
| The leader | It suspects the interface card's host for missing heartbeats, and keeps its own service cards, which that card cannot reach | A handover to a controller that hears every host, or a log that other hosts forward | `cut_from_the_leader_fails_no_saved_packet` |

**Traces.** With the embedded client, the service cards of its host go 0.3 s after the cut, and its embedded card 0.26 s later. With the leader, all three cards of the interface card's host go after 1 s without a heartbeat.

**Attempts,** in [`known_issue_attempts.patch`](../../experiments/known_issue_attempts.patch). The counts are failed saved packets in the tests' 2 s.

| Rule | Before | With it | Why it was not kept |
|---|---|---|---|
| An embedded card's link counts like any other if no standalone card outside the peer's host could replace it | 78 to 104 in six seeds | 0 in five seeds, 88 in one | The cluster never settles: 9 to 16 suspicions in 7 s in place of 2, and delays of up to 789 ms. Once both hosts' service cards are out, neither reports the other, so each rejoins and fails again. It also lets one application's link fail over a host |
| The leader suspects nobody if that would leave no interface card | 201 | 199 | No card is failed over, so the interface card keeps sending to the leader's host |
| A third host forwards the control messages | 201 | 0 in six seeds, with 3 to 10 suspicions and delays of up to 376 ms | Only modelled, by a cut that spares the control channel. The present rules then fail over the leader's service cards, as they should. Real forwarding needs a new message, and probes that it forwards would hide the cuts that `HostMonitor` must see |

The first rule passed the other 19 scenarios with embedded clients, and 2,000 seeds. The third is the one to build.
