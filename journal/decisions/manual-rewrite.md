# The operator's manual describes tasks, and the references are generated

The sixteen operator pages had 37,000 words. Each fix had added its condition to a page, so the pages
transcribed the code. For example, one sentence about overload had five constants and no action for an operator.
No page said how to put a cluster into a routed network.

## Options

| Option | Result |
|---|---|
| Compress each sentence | Not tried again. Earlier compression had produced the unresolvable pronouns. |
| Rewrite by task, and delete the other details | It would lose rules and figures that only the manual stated. |
| Rewrite by task, and move the details to the entries of their decisions | Chosen. The pages have about 13,000 words. Thirty entries gained a section "Details from the manual". |

## Generated references

The written list of commands had drifted: its summary of `card` lacked `set-failure-domain`. `flowring reference json`
now prints the definitions from which `--help` and the man page are built, and `scripts/generate_reference.py`
formats them. Parsing `--help` was rejected, because its layout depends on the version of CLI11. Defaults that depend on the machine are
described in words, so the output is the same everywhere. `reference_page_test` fails when a page is stale.

## The two deployments

Both ran in network namespaces with packet sockets, IPv4 and iperf3, and not on hardware.

**ECMP.** Three hosts with etcd, two service cards and one bridge each stood between two BIRD 2.0 routers.
All 12 TCP transfers survived the stop and restart of a bridge, and the kill of a whole host.

| Routers | Bridge stopped | Host killed |
|---|---|---|
| BFD after 1.5 s | The route stayed in use with the flag `linkdown` | 5 transfers paused for about 1 s |
| BFD after 4 s, and `ignore_routes_with_linkdown=1` | The route was dead at once | Up to 3 transfers paused for about 5 s |

The manual has the slower timer. `max_hold_ms` was 3,000, and all BFD sessions pass through one table, so by the design a failover
with an etcd election could end all of them at 1.5 s. That case was not provoked.

**Beside a router.** Four downloads survived the cutover with a loaded table, with a pause of about 1 s in one of two runs.
The first guess was that the load also works with source NAT, since the original direction is the tuple that the bridge sees.
It rejects those lines, and the downloads stalled. Four uploads survived with pickup instead.
The kernel still receives the frames of `inside`, whose MAC address `lan` shares, so the procedure sets `rp_filter` and `arp_ignore`.
With them, a port of the router that the policy drops was unreachable.

## The design pages

The README and nine design pages had 26,000 words, and now have about 10,500 with the pages of limits and known issues. They explain each rule by the race that it prevents.
The exact conditions that they dropped are in the sections "As built in 0.4.0" of the decisions, unchanged, because a paraphrase could have altered a rule.
The rules keep their numbers, which the code cites. The complete list of promises is in `tests/README.md`, beside their tests.
