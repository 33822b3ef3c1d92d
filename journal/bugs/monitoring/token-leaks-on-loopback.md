# A command gave the admin token to whoever listened on the controller's loopback port

**Found by** a review; `docs/security.md` listed it as a limit.

**How it showed.** With the default address, another local user could bind the port of a stopped controller, and got the token from the next command.

**Cause.** Commands used plain HTTP on loopback, so they could not authenticate the controller.

**Fix.** Commands always use TLS with the cluster's authority. On loopback the controller detects the protocol from the first bytes, so the dashboard, Prometheus and scripts keep working over plain HTTP.

**Test.** `tests/cluster/test_controller_authentication.py`.

**Cost.** A TLS handshake per request. A command cannot reach a running loopback controller of an earlier release; `down --no-wait` still stops it. A script that chooses plain HTTP still exposes its token.

**Rejected.** A challenge before the request leaves a race, because each request has its own connection. A signed request can be replayed, and its reply forged.

**Regression.** A bridge whose directory had the key but no `tls/ca.pem` could then no longer report, which `test_changed_key_is_named_as_the_cause_and_then_reloaded` showed.
Deriving a missing file from the key failed in a read-only directory, as an independent test found. `AdminClient` now derives the authority in memory, and reads no certificate file
(`test_read_only_directory_needs_no_certificate`). cpp-httplib adds the system's authorities unless it is given a path, so it gets one that can hold no file; `test_other_server_on_the_loopback_port_gets_no_token` checks that.
