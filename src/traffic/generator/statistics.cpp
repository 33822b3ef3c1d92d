#include "traffic/generator/statistics.h"

#include <algorithm>
#include <functional>

namespace flowring::generator {

std::uint64_t Counters::get_action_count(Action action) const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < verdict_counts.size(); ++index) {
    count += get_action(static_cast<Verdict>(index)) == action ? verdict_counts[index] : 0;
  }
  return count;
}

std::uint64_t Counters::get_unanswered_count() const {
  return get_action_count(Action::kTimeout) + values[kMissingVerdict];
}

void Counters::merge_from(const Counters& other) {
  std::transform(values.begin(), values.end(), other.values.begin(), values.begin(), std::plus());
  std::transform(verdict_counts.begin(), verdict_counts.end(), other.verdict_counts.begin(),
                 verdict_counts.begin(), std::plus());
}

void Counters::subtract_counters(const Counters& other) {
  std::ranges::transform(values, other.values, values.begin(), std::minus());
  std::ranges::transform(verdict_counts, other.verdict_counts, verdict_counts.begin(),
                         std::minus());
}

void TimelineInterval::merge_from(const TimelineInterval& other) {
  verdict_count += other.verdict_count;
  refused_count += other.refused_count;
  max_saved_latency_ns = std::max(max_saved_latency_ns, other.max_saved_latency_ns);
  max_round_trip_ns = std::max(max_round_trip_ns, other.max_round_trip_ns);
  max_first_packet_latency_ns =
      std::max(max_first_packet_latency_ns, other.max_first_packet_latency_ns);
}

Counters Statistics::compute_totals() const {
  Counters totals;
  for (const Counters& counters : phases) {
    totals.merge_from(counters);
  }
  return totals;
}

void Statistics::merge_from(const Statistics& other) {
  for (std::size_t index = 0; index < phases.size(); ++index) {
    phases[index].merge_from(other.phases[index]);
  }
  saved_latency_ns.merge_from(other.saved_latency_ns);
  first_packet_latency_ns.merge_from(other.first_packet_latency_ns);
  connect_time_ns.merge_from(other.connect_time_ns);
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    timeline[index].merge_from(other.timeline[index]);
  }
  for (std::size_t index = 0; index < stages.size(); ++index) {
    stages[index].counters.merge_from(other.stages[index].counters);
    stages[index].saved_latency_ns.merge_from(other.stages[index].saved_latency_ns);
    stages[index].connect_time_ns.merge_from(other.stages[index].connect_time_ns);
    stages[index].duration = std::max(stages[index].duration, other.stages[index].duration);
  }
  measured_duration = std::max(measured_duration, other.measured_duration);
  measured_cpu_seconds += other.measured_cpu_seconds;
  unsent_packet_count += other.unsent_packet_count;
  has_exceeded_idle_limit |= other.has_exceeded_idle_limit;
  is_aborted |= other.is_aborted;
}

}  // namespace flowring::generator
