# A cut from the host of the only interface card fails saved packets

Open.

**Found by** an independent test of cuts on three hosts with two service cards each. About half of a client's saved packets fail while the cut lasts. With an interface card on a second host, none does.

| Across the cut | Cause | A fix would need | Expected failure |
|---|---|---|---|
| An embedded client | The interface card's side stays. The client reaches neither its service cards nor a standalone card | A failover of both hosts' service cards, on the evidence of a client's link | `cut_from_an_embedded_client_fails_no_saved_packet` |
| The leader | It suspects the interface card's host for missing heartbeats, and keeps its own service cards, which that card cannot reach | A handover to a controller that hears every host, or a log that other hosts forward | `cut_from_the_leader_fails_no_saved_packet` |

**No fix was tried.**
