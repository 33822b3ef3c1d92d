#include "controller/placement/load_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 500ms;
/// Lets heartbeats that were sent after the last move arrive.
constexpr Duration kSettlingDuration = 200ms;

/// Below these, a card is neither overloaded nor measurable.
constexpr double kMinBusyFraction = 0.2;
constexpr double kMinPacketRate = 50'000;

/// While tables fill faster than this, page faults make random cards look slow.
constexpr std::uint64_t kMinPacketsPerAddedRecord = 8;
/// So does resizing, which can outlast the filling. Its page faults can be on any card's CPU.
constexpr double kMaxTableGrowthBytesPerSecond = 32 << 20;

constexpr double kOverloadRatio = 1.08;
/// A shift can end just below kOverloadRatio, where noise must not start another.
constexpr double kSettledOverloadRatio = 1.10;
constexpr std::uint32_t kOverloadIntervalCount = 4;
/// If a plan cannot reduce a load above this ratio, the ring is at its record bound. Noise would
/// eventually let another plan through, so none is made until that load changes by this fraction.
constexpr double kMinIrreducibleLoad = 1.25;
constexpr double kIrreducibleLoadTolerance = 0.2;
/// Records return to a card whose load and record count are both below this fraction of the mean.
constexpr double kUnderloadRatio = 0.9;
/// The same for a card that is still slow, whose load is only an estimate.
constexpr double kSlowUnderloadRatio = 0.7;
constexpr std::uint32_t kUnderloadIntervalCount = 20;

/// The fixed cost of a duty cycle, in packets.
constexpr double kCycleCostInPackets = 64;
/// Keeps every utilization positive.
constexpr double kMinPacketCostSeconds = 1e-12;
/// A card that is saturated, or has already shed packets, is slow from this fraction of
/// `min_slowdown_` on.
constexpr double kLikelySlowdownFraction = 0.65;
constexpr double kSaturatedUtilization = 0.9;
/// Small batches reveal the latency of a duty cycle, not a card's capacity. So a slow card sheds
/// load only above this utilization, or if its busy time is kSettledOverloadRatio times the median.
constexpr double kMinSlowUtilization = 0.4;
/// A slow card sheds this much more than its estimate, so that noise does not cause another shift.
constexpr double kSlowdownMargin = 1.06;
/// Limits one step, because the utilization of a saturated card is only an estimate.
constexpr double kMaxSlowdownStep = 2;

/// After this many consecutive shifts, the pause before the next doubles, up to
/// 2^kMaxBackoffExponent s.
constexpr std::uint32_t kUndelayedShiftCount = 3;
constexpr std::uint32_t kMaxBackoffExponent = 7;
constexpr std::uint32_t kBackoffResetIntervalCount = 60;

double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

std::vector<double> compute_record_factors(std::span<const LoadMonitor::CardReport> reports) {
  double total_weight = 0;
  double partition_count = 0;
  for (const LoadMonitor::CardReport& report : reports) {
    total_weight += report.weight;
    partition_count += report.owned_partition_count;
  }
  std::vector<double> factors;
  for (const LoadMonitor::CardReport& report : reports) {
    factors.push_back(report.owned_partition_count * total_weight / report.weight /
                      partition_count);
  }
  return factors;
}

}  // namespace

// A polling card is busy all the time long before it is saturated: it runs more and smaller
// batches. Its utilization is the busy time without the fixed cost of each cycle.
LoadMonitor::Interval LoadMonitor::measure_interval(const CardStatistics& start,
                                                    const CardStatistics& end) {
  const double duration_s = end.clock_seconds - start.clock_seconds;
  const auto packet_count = static_cast<double>(end.packet_count - start.packet_count);
  const auto cycle_count = static_cast<double>(end.request_cycle_count - start.request_cycle_count);
  Interval interval;
  interval.packet_rate = packet_count / duration_s;
  interval.busy_fraction = (end.busy_seconds - start.busy_seconds) / duration_s;
  interval.utilization = interval.busy_fraction * packet_count /
                         (packet_count + kCycleCostInPackets * std::max(cycle_count, 1.0));
  interval.is_resizing =
      static_cast<double>(end.table_bytes) - static_cast<double>(start.table_bytes) >
      kMaxTableGrowthBytesPerSecond * duration_s;
  interval.hot_partitions = end.hottest_partitions;
  return interval;
}

bool LoadMonitor::is_slow_card(const Interval& interval, double rate_ratio) const {
  const double slowdown = interval.max_load / rate_ratio - 1;
  if ((interval.has_shed_records && rate_ratio < kUnderloadRatio) ||
      interval.utilization > kSaturatedUtilization) {
    return slowdown > kLikelySlowdownFraction * min_slowdown_;
  }
  return slowdown > min_slowdown_ && interval.is_short_of_time;
}

void LoadMonitor::compute_loads(std::span<const CardReport> reports,
                                std::span<Interval> intervals) const {
  const bool is_idle = std::none_of(intervals.begin(), intervals.end(), [](const Interval& item) {
    return item.busy_fraction >= kMinBusyFraction && item.packet_rate >= kMinPacketRate;
  });
  std::vector<double> weights;
  std::vector<double> rates;
  std::vector<double> utilizations;
  std::vector<double> busy_fractions;
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    Interval& interval = intervals[index];
    if (is_idle) {
      // Traffic in proportion to the records, so that only they need evening out.
      interval = {};
      interval.packet_rate = reports[index].owned_partition_count;
    }
    interval.packet_rate = std::max(interval.packet_rate, 1.0);
    busy_fractions.push_back(interval.busy_fraction);
    weights.push_back(reports[index].weight);
    rates.push_back(interval.packet_rate / reports[index].weight);
    utilizations.push_back(
        std::max(interval.utilization, interval.packet_rate * kMinPacketCostSeconds));
  }
  const double median_weight = compute_median(weights);
  const double median_busy_fraction = compute_median(busy_fractions);
  const double median_rate = compute_median(rates);
  const double median_utilization = compute_median(utilizations);

  const std::vector<double> record_factors = compute_record_factors(reports);
  const bool ignores_speed =
      min_slowdown_ == 0 || std::ranges::any_of(intervals, &Interval::is_resizing);
  double total_rate = 0;
  double total_speed = 0;
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    Interval& interval = intervals[index];
    const double rate_ratio = rates[index] / median_rate;
    // A card with a higher weight may be that much busier: the operator has asked for it.
    const double utilization_ratio =
        utilizations[index] / median_utilization / std::max(weights[index] / median_weight, 1.0);
    interval.has_shed_records = record_factors[index] < kUnderloadRatio;
    interval.max_load = ignores_speed
                            ? rate_ratio
                            : std::max(rate_ratio, std::min(utilization_ratio, kMaxSlowdownStep));
    interval.is_short_of_time =
        interval.utilization > kMinSlowUtilization ||
        interval.busy_fraction > kSettledOverloadRatio * median_busy_fraction;
    interval.is_slow = is_slow_card(interval, rate_ratio);
    interval.load = interval.is_slow ? interval.max_load : rate_ratio;
    total_rate += interval.packet_rate;
    total_speed += interval.packet_rate / interval.load;
  }
  for (Interval& interval : intervals) {
    interval.load *= total_speed / total_rate;
    interval.max_load *= total_speed / total_rate;
  }
}

std::vector<CardTraffic> LoadMonitor::add_sample(std::span<const CardReport> reports,
                                                 TimePoint now) {
  next_sample_time_ = now + kSampleInterval;
  std::vector<Interval> intervals;
  bool is_filling = false;
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    const CardStatistics& start = histories_[index].last_statistics;
    if (reports[index].statistics->clock_seconds <= start.clock_seconds) {
      return {};
    }
    const CardStatistics& end = *reports[index].statistics;
    intervals.push_back(measure_interval(start, end));
    is_filling |= end.owned_record_count >
                  start.owned_record_count +
                      (end.packet_count - start.packet_count) / kMinPacketsPerAddedRecord;
  }
  if (is_filling) {
    histories_.clear();
    intervals.clear();
  }
  histories_.resize(reports.size());
  for (std::size_t index = 0; index < reports.size(); ++index) {
    histories_[index].last_statistics = *reports[index].statistics;
  }
  std::vector<CardTraffic> traffic;
  if (!intervals.empty() && record_intervals(reports, std::move(intervals))) {
    std::transform(histories_.begin(), histories_.end(), std::back_inserter(traffic),
                   summarize_history);
  }
  return traffic;
}

bool LoadMonitor::record_intervals(std::span<const CardReport> reports,
                                   std::vector<Interval> intervals) {
  compute_loads(reports, intervals);
  const bool has_settled = has_shifted_load_ && even_interval_count_ >= kOverloadIntervalCount;
  const double overload_ratio = has_settled ? kSettledOverloadRatio : kOverloadRatio;
  max_load_ = std::ranges::max_element(intervals, {}, &Interval::load)->load;
  const bool is_irreducible =
      std::abs(max_load_ - irreducible_load_) < kIrreducibleLoadTolerance * irreducible_load_;
  bool needs_plan = false;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    CardHistory& history = histories_[index];
    const Interval& interval = history.intervals.emplace_back(std::move(intervals[index]));
    if (history.intervals.size() > kOverloadIntervalCount) {
      history.intervals.pop_front();
    }
    const bool is_underloaded =
        interval.has_shed_records &&
        interval.max_load < (interval.is_slow ? kSlowUnderloadRatio : kUnderloadRatio);
    const bool is_overloaded = !is_irreducible && interval.load > overload_ratio &&
                               interval.busy_fraction >= kMinBusyFraction &&
                               (!interval.is_slow || interval.is_short_of_time);
    history.overloaded_interval_count = is_overloaded ? history.overloaded_interval_count + 1 : 0;
    history.underloaded_interval_count =
        is_underloaded ? history.underloaded_interval_count + 1 : 0;
    needs_plan |= history.overloaded_interval_count >= kOverloadIntervalCount ||
                  history.underloaded_interval_count >= kUnderloadIntervalCount;
  }
  even_interval_count_ = needs_plan ? 0 : even_interval_count_ + 1;
  if (even_interval_count_ >= kBackoffResetIntervalCount) {
    recent_shift_count_ = 0;
  }
  return needs_plan;
}

CardTraffic LoadMonitor::summarize_history(const CardHistory& history) {
  const auto interval_count = static_cast<double>(history.intervals.size());
  CardTraffic traffic;
  std::vector<double> packet_costs;
  std::map<PartitionId, double> hot_rates;
  for (const Interval& interval : history.intervals) {
    traffic.packet_rate += interval.packet_rate / interval_count;
    packet_costs.push_back((interval.is_slow ? kSlowdownMargin : 1) * interval.load /
                           interval.packet_rate);
    for (const PartitionLoad& hot : interval.hot_partitions) {
      hot_rates[hot.partition] += static_cast<double>(hot.packets_per_second) / interval_count;
    }
  }
  traffic.packet_cost = compute_median(std::move(packet_costs));
  for (const auto& [partition, packet_rate] : hot_rates) {
    traffic.hot_partitions.push_back({partition, packet_rate});
  }
  return traffic;
}

void LoadMonitor::discard_samples(TimePoint now) {
  histories_.clear();
  irreducible_load_ = 0;
  next_sample_time_ = std::max(next_sample_time_, now + kSettlingDuration);
}

void LoadMonitor::handle_plan_result(bool has_shifted_load, TimePoint now) {
  // A plan that moved nothing has cost only the planner's time.
  has_shifted_load_ |= has_shifted_load;
  recent_shift_count_ += has_shifted_load ? 1 : 0;
  if (has_shifted_load && recent_shift_count_ > kUndelayedShiftCount) {
    next_sample_time_ = now + 1s * (1U << std::min(recent_shift_count_ - kUndelayedShiftCount,
                                                   kMaxBackoffExponent));
  }
  discard_samples(now);
  if (!has_shifted_load && max_load_ > kMinIrreducibleLoad) {
    irreducible_load_ = max_load_;
  }
}

}  // namespace flowring
