# Exited UDP clients locked out new ones

**Found by** an independent test of the clients.

**Symptom.** After 8,192 UDP clients had exited without closing, no client could connect for up to 10 minutes. `status` said healthy.

**Cause.** Such an exit sends nothing, so the session lasted until its idle timeout, and `ClientSessions::open_session` ignored a
client at the limit. It also counted closed sessions, so at the limit a connected client could not restart its own.

**Fix.** The limit counts open sessions. A new client evicts the one without pending packets that has been idle longest, if that is at
least 2 s. A live client sees a reset and reconnects. Without the minimum, 8,193 live clients would evict each other continuously.

**Test.** `new_client_replaces_the_longest_idle_session_without_packets`.

**Cost.** At the limit, each new session scans all others. An evicted client that had not yet read its verdicts sends those packets again.
