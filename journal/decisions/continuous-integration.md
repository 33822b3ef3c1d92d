# Continuous integration

## Problem

CI must fit a 2-core machine with about 200 translation units, and clang-tidy 14 matches every check
against the system headers too.

## Options

Measured on one GoogleTest and RapidCheck file, on a loaded machine.

| Checks | Time |
|---|---|
| One trivial check (parsing only) | 4.7 s |
| `bugprone-*`, `performance-*`, `misc-*` and naming, with `--enable-check-profile` | 33 s, much of it the profiler's own |
| The list in `.clang-tidy` | 5.8 s |

The profile's most expensive checks were `bugprone-reserved-identifier` (14%),
`bugprone-use-after-move` (7%), `readability-identifier-naming` (6%) and
`bugprone-stringview-nullptr` (5%).

## Decision

An explicit list. It keeps `use-after-move` and naming despite their cost. It omits the other
expensive checks, and those that object to ordinary low-level code: narrowing conversions, implicit
widening, easily swappable parameters, integer-to-pointer casts. Sanitizer and fuzz builds compile
only the targets that they run. `.ci/run` continues after a failed stage, so one run reports every
failure.

## Intermittent failures

A run's output is long, and only its end may be kept, so `.ci/run` ends with the failed tests and their reasons. `ring_test` took 361 s under the sanitizers, and is now 12 shards.

These are the failures of three runs of the cluster tests, with 8 workers on 20 CPUs, at load averages of 40 to 130. Above a load of 32, `up` chooses a suspicion timeout of 150 ms instead of 10, so an idle machine tests other timeouts.

| Test | Failures | Cause | State |
|---|---|---|---|
| Five cases of `test_conformance.py` | Every run | [They assumed Linux 7.3](../bugs/tools/conformance-tests-assume-one-kernel.md) | Fixed in the tests |
| `test_fragment_does_not_pass_from_a_denied_device` | 0, and 1 of 232 repetitions | [Any re-sent orphan timed out](../bugs/fragments/orphan-fragment-times-out.md) | Fixed in the product |
| `test_single_host_restarts_alone_but_its_copy_needs_init` | 1 | [`down` did not wait for a waiting `up`](../bugs/launcher/down-returns-before-a-waiting-up.md) | Fixed in the product |
| `test_paused_client_blocks_no_command_and_a_killed_one_is_removed` | 1 | [A packet was pending during the pause](../bugs/client/resumed-embedded-client-fails-packets.md), by inference | The test has two cases now |
| `test_joined_host_serves_commands_and_drains` | 1 | At a load of about 130, round trips reached 1.2 s during `card add`, and 367 packets exceeded `max_hold_ms`. No card was suspected | Not fixed |
| `test_each_domain_fails_and_returns[two_sites-cut_power]` | 1 | Healthy cards were suspected six times in 26 s, two of them together, and 4,768 packets timed out. Another cluster stalled at about that time | Not fixed |
| `test_orphans_between_the_fragments_of_a_datagram_change_no_verdict` | 2, and 0 of 43 repetitions | 1,040 orphans got `timeout`: their drops were over 125 ms late. An owner ended 128 orphans in a duty cycle, and each cycle can wait for a time slice | Mitigated: one cycle ends all that are `max_hold_ms` / 64 late. Busy loops did not reproduce the failure, so the gain is unmeasured |
| `test_capture_keeps_its_verdicts_while_interface_cards_pause[tcp]` | 1, and 5 of 40 repetitions, 4 of them on e891f12c | Since 3ac935db, [a re-sent segment times out](../bugs/connections/acknowledgement-verified-a-reset-and-was-dropped.md) if its number may have verified an RST. `replay` sends it within the milliseconds by which that time is uncertain. All nine such segments had that pattern | The test permits `timeout` for the 498 of 44,124 segments that have that pattern and are expected to be dropped or follow a later SYN. The rest of the flow must equal the baseline or, after an expected `accept`, a fault-free replay without the segment. A first form permitted 1,280 and skipped the rest of the flow. All 104 repetitions pass, 25 of them with permitted timeouts (39 in all) |

**`card add` on a busy machine.** With five busy loops for each CPU, the longest round trip was 20 to 130 ms without a move, and 250 to 430 ms with one.
A card yields after 0.5 ms of work, which gives a busy loop a whole time slice, so a move's many cycles probably get less than the card's share.
With 4 ms during contention, three runs had 47, 83 and 118 ms, against 119 to 250 ms in six without it. A fourth, in the stall above, timed out 2,129 packets.
It was not kept: a yield of over 2 ms counts as contention, so cards that share a core could keep each other in that state, and that was not measured.
