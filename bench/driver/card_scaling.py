"""The closed-loop rate of one machine with more and more service cards."""

from dataclasses import replace

from .benchmark import Benchmark, Load, Options, Result
from .layout import Layout

SERVICE_CARD_COUNTS = (48, 238, 987)
# The open connections make the cards size their tables for this capacity before the load starts.
LAYOUT = Layout(48, 12, 1_000_000, 16_000_000)


def measure_card_scaling(options: Options) -> Result:
    """packets/s with 987 (or --service-cards) service cards, in percent of the rate with 48"""
    measurements = []
    rates = {}
    card_counts = (SERVICE_CARD_COUNTS if options.service_card_count is None
                   else (LAYOUT.service_card_count, options.service_card_count))
    for card_count in card_counts:
        benchmark = Benchmark(replace(options, service_card_count=None),
                              replace(LAYOUT, service_card_count=card_count))
        load = Load(duration_s=2, warm_up_s=2, awaits_resizing=True,
                    connection_count=benchmark.layout.connection_count)
        rates[benchmark.layout.service_card_count] = benchmark.measure_main_load(load).packet_rate
        measurements += benchmark.measurements
    first_count, *_ = rates
    percentages = {count: 100 * rate / rates[first_count] for count, rate in rates.items()}
    for count, percentage in percentages.items():
        print(f"{count} service cards: {rates[count] / 1e6:.1f} M packets/s, {percentage:.0f}%")
    return Result(percentages[max(rates)], f"percent of the rate with {first_count} service cards",
                  measurements)
