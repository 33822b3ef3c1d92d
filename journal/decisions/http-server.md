# The HTTP server

## Problem

cpp-httplib gives each connection a thread before it reads a byte, and its timeout restarts with every byte. So 200 slow
connections without a token took all 128 threads, and every command failed.

| Option | Verdict |
|---|---|
| More threads, or a deadline for the headers | Only changes the number of connections that it takes |
| Peek at each socket until its headers are complete, then pass it to the library | Cannot see through TLS |
| Boost.Beast: one thread for all I/O, and a handler thread only after the token is checked | Chosen |

Descriptors are then the limit. Refusing connections at a cap would lock commands out again, so connection 513 closes the oldest
untrusted one of the address that has the most. With 900 slow connections of each of three kinds a command succeeds, and an
authenticated upload that began before them finishes.

The change also removed three workarounds: for unbounded headers, for `Range`, and for slow Brotli compression.
cpp-httplib remains the client.

## Details from the manual

The manual stated these rules and figures in full until it was [rewritten](manual-rewrite.md) for 0.4.0.

### Routes

| Route | Body | Result |
|---|---|---|
| `GET /v1/leader` | | `leader`: whether this controller leads; its `store_problem`; its `start_phase`: `listening` for a running cluster, `waiting` to start one, or `started`; its `wait_reason`; `stop_proven`: no earlier table exists; the `expected_generation` of a joining card; the log's `cluster_id`, `protocol_version`, `start_generation` and `first_controller_id` |
| `GET /v1/fencing-token` | | A new `fencing_token`; see Order of commands |
| `GET /v1/status` | | See Status |
| `GET /v1/members` | | The members in the log, without polling them. `?host=NAME` selects one host. |
| `GET /v1/membership` | | `members`, as above, and the `removed_ids` of the cards that an operator removed. `removed_cards` has their `id` and `host`. `ring_version` is 0 without a log |
| `GET /v1/policy` | | `text`, `policy_version` |
| `POST /v1/policy` | nftables text | `rule_count`, `warnings` |
| `POST /v1/policy/elements/add?set=NAME`, `.../delete?set=NAME` | Elements as text. `add` takes `element_timeout_s=N` for elements that expire. | `policy_version` |
| `GET /v1/connections?addresses=A,B` | | `connections`, `is_truncated`; see Connections |
| `POST /v1/connections/delete` | `addresses` | `deleted_count` |
| `GET /v1/settings` | | Values by name |
| `POST /v1/settings` | Values by name | All values |
| `POST /v1/settings/raise` | Values by name | The same, but lowers none |
| `GET /v1/key/tokens` | | `tokens`, each with `name` and `monitoring`. Routes under `/v1/key/` take no named token |
| `POST /v1/key/ring` | `ring`, the text of a key file | The newer of that and the controller's. `key rotate` and the supervisors use it |
| `POST /v1/key/tokens/create`, `revoke` | `name`; to create, the `sha256` of a random token, and optionally `monitoring` | Nothing |
| `GET /v1/capacity` | | The `capacity` in effect, and the `configured_capacity`, which is higher if a host lacks memory. `unit_record_limit` is that of a new card of weight 1, or 0 before any POST |
| `POST /v1/capacity` | `capacity` | The same, or 409 if the records or a host's memory do not allow it |
| `POST /v1/capacity/check-addition` | `host`, `failure_domain`, `memory_bytes`, `service_card_count`, and each card's `weight` and `record_limit` | The `capacity` with those cards, or 409 if their host's memory would lower it. It changes nothing. `join` and `card add` use it |
| `POST /v1/cards/remove`, `force-remove`, `drain`, `resume` | Any of `ids`, `host` and `failure_domain` | `moved_record_fraction`, `copied_record_count`, `duration_s` |
| `POST /v1/cards/failure-domain` | `host`, `failure_domain` | The same. A process whose file names another domain moves the host back when it starts |
| `POST /v1/cards/prepare-restart` | The same | The same. A drain that needs no spare capacity. |
| `POST /v1/cards/weight` | `id`, `weight` | The same |
| `POST /v1/cards/wait` | `ids` | The same, once the cards are active and rebalancing has ended |
| `POST /v1/cards/confirm-exits` | `members`, each with `id` and `pid`; the `ip_address` of a host that runs no card | Nothing. `up` and `join` use it to prove exits to a controller that waits to start the cluster |
| `POST /v1/cards/allocate` | `count` | `first_id` of that many ids that no card has had |
| `GET /v1/upgrade` | | The active `protocol_version`; `members`, and `clients` with `program`, `host` and `pid`. Each has `min_protocol_version` and `max_protocol_version`. An interface card names its 256 oldest clients |
| `POST /v1/upgrade/finalize` | `{}`, or a `min_protocol_version` to require | The active `protocol_version`. See Upgrading |
| `GET /v1/exporters` | | `exporters`, as in the status |
| `POST /v1/exporters`, `/v1/exporters/forget` | `name` | Registers a flow log's name and returns its `id`; removes it |
| `POST /v1/bridges/report` | An element of `bridges` | Each bridge sends this to every controller once a second |
| `POST /v1/bridges/remove` | `name` | `removed`: whether this controller listed the bridge |
| `GET /v1/etcd-wait` | | `is_overridden` while `restart --without-peer` runs on this host, and the `record` of this host's etcd member while it waits to start |
| `GET /v1/bootstrap` | | The controller's `config` and starting `policy`, for `join` |

Status and POST requests, except those of bridges and connections, need the leader. They return when the command completes or after the query
parameter `timeout_s` (default 60, at most 3,600). A timeout does not undo a command. Any controller
answers the other requests from its own copy of the log, which is outdated if it is cut off. With
`?linearizable=true`, `GET /v1/policy` and `GET /v1/settings` need the leader and a readable store, and include every
confirmed change. `policy show` and `settings show` use that. If it fails, they print any controller's
unconfirmed value, and exit with 1.

| Status | `error` explains |
|---|---|
| 400 | A malformed request or an invalid policy |
| 401 | A missing or wrong token |
| 404 | An unknown route |
| 409 | Why the controller refused the command |
| 410 | The command had no effect, because its `body_token` is unknown. Send the body again. |
| 412 | The command had no effect, because its `fencing_token` is stale |
| 413 | The body is too large. One over 128 MiB gets no `error` |
| 503 | This controller does not lead, or is stopping. `leader_url` names the last leader that it knows. If that fails, try the others. |
| 504 | The timeout |

### The admin API and etcd

The HTTP API needs a bearer token that is derived from the cluster key. Off loopback it
uses TLS. The private key of the cluster's certificate authority is also derived from the cluster
key, so each host issues its own certificate, and commands trust no other authority. The etcd members
that `up` starts accept only clients and peers with such a certificate, on loopback too.

The certificates do not expire. To revoke them and the token, change the key.

A connection without a valid token occupies no thread, and is closed after 10 s or 32 KiB of headers. There are at
most 512 of them: a further one closes the oldest of the address that has the most. So slow clients block no
command. There is no limit on the rate of new connections.

Commands always use TLS, so another user who binds the port of a stopped controller gets no token. On loopback
a controller also accepts plain HTTP, for browsers and scripts. That cannot authenticate the controller, so on a
host with untrusted users, give them an `https://` URL.
