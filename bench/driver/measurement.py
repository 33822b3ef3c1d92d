"""One run of the generator, and the conditions under which its figures count."""

from dataclasses import dataclass
from typing import Any

MIN_DELIVERED_FRACTION = 0.99
# The policy denies one new connection in a hundred.
ADMITTED_FRACTION = 0.99
# Of the legitimate new connections.
MAX_REFUSED_FRACTION_UNDER_FLOOD = 0.001
FAILURE_FIELDS = (
    "wrong_verdict_count", "lost_connection_count", "missing_verdict_count", "aborted",
    "suspicion_count",
)
# These are failures too, unless the load is above the peak.
OVERLOAD_FIELDS = ("timeout_packet_count", "refused_saved_packet_count")


@dataclass(frozen=True)
class Measurement:
    """Wraps the output of `flowring generate --json`."""

    report: dict[str, Any]
    is_above_peak: bool = False

    @property
    def packet_rate(self) -> float:
        return float(self.report["packets_per_second"])

    @property
    def connection_rate(self) -> float:
        return float(self.report["saved_connections_per_second"])

    def find_violations(self) -> list[str]:
        report = self.report
        violations = [f"{field}={report[field]}" for field in FAILURE_FIELDS if report.get(field)]
        if self.is_above_peak:
            return violations
        violations += [f"{field}={report[field]}" for field in OVERLOAD_FIELDS if report[field]]
        refused_fraction = MAX_REFUSED_FRACTION_UNDER_FLOOD if report["requested_flood_rate"] else 0
        refused_count = report["refused_connection_count"]
        if refused_count > refused_fraction * self.connection_rate * report["duration_s"]:
            violations.append(f"refused_connection_count={refused_count}")
        delivered_rates = {
            "requested_packet_rate": self.packet_rate,
            "requested_connection_rate": self.connection_rate / ADMITTED_FRACTION,
            "requested_flood_rate": report["flood_packets_per_second"],
        }
        for field, rate in delivered_rates.items():
            if report[field] and rate < MIN_DELIVERED_FRACTION * report[field]:
                violations.append(f"delivered {rate / report[field]:.1%} of {field}")
        return violations

    def format_summary(self) -> str:
        report = self.report
        lines = [f"{self.packet_rate / 1e6:.2f} M packets and {self.connection_rate / 1e6:.3f} M "
                 f"saved connections a second, for {report['duration_s']:.1f} s"]
        for field in ("saved_latency_us", "first_packet_latency_us"):
            quantiles = ", ".join(f"{name} {value:.1f}" for name, value in report[field].items())
            lines.append(f"{field}: {quantiles}")
        packet_count = self.packet_rate * report["duration_s"]
        for role in ("card", "generator"):
            cpu_seconds = report[f"{role}_cpu_seconds"]
            if cpu_seconds and packet_count:
                lines.append(f"{role} CPU: {cpu_seconds / report['duration_s']:.1f} cores, "
                             f"{cpu_seconds / packet_count * 1e9:.1f} ns a packet")
        return "\n  ".join(lines)
