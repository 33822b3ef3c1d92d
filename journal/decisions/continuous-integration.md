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
