# An embedded client that was cut off from the leader's host never fell back

**Found by** an independent test of the clients.

**Symptom.** During a cut between a client's host and the leading controller's, a quarter of an embedded client's packets
were refused for as long as the cut lasted, although it reached other hosts' interface cards.

**Cause.** The card stopped steering only when the log suspected it. It could neither report its failed links nor read that entry.

**Fix.** Once a link is overdue while the leader is silent, the card counts itself as suspected until a leader answers.

**Test.** `client_that_cannot_report_its_cut_link_uses_standalone_cards` got `timeout` before.

**Cost.** If a service card fails while no controller runs, all embedded clients move to the standalone cards, which
then limit their rate and cannot reach that card either.

**A regression of that fix**, found by an independent test of it. Without a controller, one short stall of a service card kept every embedded client
on the standalone cards until a controller returned, because nothing tested the link again. The card now sends that service card an empty batch, and
steers again once it is answered. `client_steers_again_after_a_stall_without_a_controller` failed before. During the stall the client still falls
back: it cannot tell a stall from a cut link.
