# The clock of leases

## Problem

A lease is safe only if the holder's clock runs whenever the grantor's does. `std::chrono::steady_clock` is
`CLOCK_MONOTONIC`, which stops while a machine is suspended. An owner would resume with a valid lease after its
replica had taken over. This was found by reading; the test advances only `CLOCK_BOOTTIME`, in a time namespace.

## Options

| Option | Verdict |
|---|---|
| A second clock for leases alone | Two readings per duty cycle, and idle timeouts and deadlines would still stop |
| `CLOCK_BOOTTIME` for every time point | Chosen. It is also a vDSO call. Its time points have their own type, so the compiler rejects a mix with `steady_clock` |

## What takes a time

| User | Finding |
|---|---|
| `ppoll`, `sleep_for`, `wait_for` of futures and condition variables | They get durations. A sleep that spans a suspend ends late by at most its own length, and the clock is read again before any verdict |
| The stall watchdog's `timerfd` | Relative, and stays on `CLOCK_MONOTONIC`: a suspend is no reason to change CPUs |
| Futexes | Only the robust liveness mutex, without a timeout |
| UDP receive timestamps | On the wall clock, converted with an offset that each poll measures |
| The generator's history and report | Documented as `CLOCK_MONOTONIC`, so they are converted |
