"""The pauses of the handoffs that take place during a measurement."""

from collections import Counter

from faults.deployment import JsonObject

COUNTER_NAMES = ("transfer_count", "slow_transfer_count", "transfer_pause_us")


class TransferPauses:
    """Excludes the transfers before `initial_status`, such as those while the tables fill."""

    def __init__(self, initial_status: JsonObject) -> None:
        self._counters_by_pid: dict[int, Counter[str]] = {}
        self._totals: Counter[str] = Counter()
        self._max_pause_us = 0
        for card in initial_status["service_cards"]:
            self._take_increase(card)

    def record_status(self, status: JsonObject) -> None:
        """Call it after each rebalance, because a card keeps only the last one's maximum."""
        for card in status["service_cards"]:
            if increase := self._take_increase(card):
                self._totals += increase
                self._max_pause_us = max(self._max_pause_us,
                                         card["gauges"]["max_transfer_pause_us"])

    def print_summary(self) -> None:
        if transfer_count := self._totals["transfer_count"]:
            print(f"handoff pause: worst {self._max_pause_us / 1000:.1f} ms, mean "
                  f"{self._totals['transfer_pause_us'] / transfer_count / 1000:.2f} ms; "
                  f"{self._totals['slow_transfer_count']} of {transfer_count} partitions over 5 ms")

    def _take_increase(self, card: JsonObject) -> Counter[str]:
        if not card["fresh"]:
            return Counter()
        counters = Counter({name: card["counters"].get(name, 0) for name in COUNTER_NAMES})
        previous_counters = self._counters_by_pid.get(card["pid"], Counter())
        self._counters_by_pid[card["pid"]] = counters
        return counters - previous_counters
