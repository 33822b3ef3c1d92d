#include "traffic/generator/report.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace flowring::generator {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kActions = {Action::kAccept, Action::kDrop, Action::kRefused,
                                 Action::kTimeout};
constexpr std::array kActionCountNames = {"accepted_packet_count", "dropped_packet_count",
                                          "refused_packet_count", "timeout_packet_count"};

double to_microseconds(std::uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e3; }

double compute_rate(std::uint64_t count, Duration duration) {
  return duration > Duration() ? static_cast<double>(count) / to_seconds(duration) : 0;
}

double get_measured_rate(const Statistics& statistics, Counters::Index index) {
  return compute_rate(statistics.get_counters(Phase::kMeasuring)[index],
                      statistics.measured_duration);
}

Json convert_rates(const Counters& counters, Duration duration) {
  const std::uint64_t flood_count =
      counters[Counters::kAcceptedFlood] + counters[Counters::kRefusedFlood];
  return {{"packets_per_second", compute_rate(counters[Counters::kCorrect], duration)},
          {"saved_connections_per_second",
           compute_rate(counters[Counters::kSavedConnection], duration)},
          {"flood_packets_per_second", compute_rate(flood_count, duration)},
          {"duration_s", to_seconds(duration)}};
}

Json convert_latency(const Histogram& histogram) {
  return {{"p50", to_microseconds(histogram.get_quantile(0.5))},
          {"p99", to_microseconds(histogram.get_quantile(0.99))},
          {"p999", to_microseconds(histogram.get_quantile(0.999))},
          {"max", to_microseconds(histogram.get_max())}};
}

std::optional<double> get_connected_share(const Counters& counters) {
  const auto client_count = static_cast<double>(counters[Counters::kFloodClient]);
  return client_count == 0
             ? std::nullopt
             : std::optional(static_cast<double>(counters[Counters::kConnectedFloodClient]) /
                             client_count);
}

Json convert_optional(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json convert_counters(const Counters& counters) {
  Json json;
  for (std::size_t index = 0; index < Counters::kIndexCount; ++index) {
    json[Counters::kNames[index]] = counters.values[index];
  }
  for (std::size_t index = 0; index < kActions.size(); ++index) {
    json[kActionCountNames[index]] = counters.get_action_count(kActions[index]);
  }
  json["unanswered_packet_count"] = counters.get_unanswered_count();
  json["connected_flood_client_share"] = convert_optional(get_connected_share(counters));
  return json;
}

Json convert_verdict_counts(const Counters& counters) {
  Json json = Json::object();
  for (std::size_t index = 0; index < counters.verdict_counts.size(); ++index) {
    const auto verdict = static_cast<Verdict>(index);
    if (counters.verdict_counts[index] > 0) {
      json[fmt::format("{}/{}", to_string(get_action(verdict)), to_string(get_reason(verdict)))] =
          counters.verdict_counts[index];
    }
  }
  return json;
}

Json convert_timeline(const Report& report) {
  const auto& timeline = report.statistics->timeline;
  std::size_t interval_count = timeline.size();
  while (interval_count > 0 && timeline[interval_count - 1].verdict_count == 0) {
    --interval_count;
  }
  Json json = Json::array();
  for (std::size_t index = 0; index < interval_count; ++index) {
    const TimelineInterval& interval = timeline[index];
    json.push_back(
        {{"start_s", to_seconds(to_duration(report.options.timeline_interval_s) * index)},
         {"verdict_count", interval.verdict_count},
         {"refused_count", interval.refused_count},
         {"max_round_trip_us", to_microseconds(interval.max_round_trip_ns)},
         {"max_saved_latency_us", to_microseconds(interval.max_saved_latency_ns)},
         {"max_first_packet_latency_us", to_microseconds(interval.max_first_packet_latency_ns)}});
  }
  return json;
}

Json convert_flood_stages(const Report& report) {
  Json json = Json::array();
  for (const FloodStage& stage : report.options.flood_stages) {
    const StageStatistics& result = report.statistics->stages[json.size()];
    Json& item = json.emplace_back(convert_rates(result.counters, result.duration));
    item["requested_flood_rate"] = stage.flood_rate;
    item["saved_latency_us"] = convert_latency(result.saved_latency_ns);
    item["connect_time_us"] = convert_latency(result.connect_time_ns);
    item.update(convert_counters(result.counters));
  }
  return json;
}

std::optional<double> get_requested_packet_rate(const GeneratorOptions& options) {
  return options.packet_rate == kMaxRate ? std::nullopt : std::optional(options.packet_rate);
}

/// Formats an object as "key value, key value".
std::string format_members(const Json& object) {
  std::string text;
  for (const auto& member : object.items()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", member.key(), member.value().dump());
  }
  return text;
}

std::string_view describe_outcome(const Statistics& statistics) {
  const int exit_code = get_exit_code(statistics);
  if (exit_code == kWrongVerdictExitCode) {
    return "FAILED: wrong verdicts";
  }
  if (statistics.is_aborted) {
    return "FAILED: the cluster stopped answering";
  }
  if (exit_code == kUnansweredExitCode) {
    return "FAILED: unanswered packets or refused probes";
  }
  return statistics.compute_totals().get_action_count(Action::kRefused) > 0
             ? "no wrong verdict, but packets were refused"
             : "every verdict is correct";
}

}  // namespace

int get_exit_code(const Statistics& statistics) {
  const Counters totals = statistics.compute_totals();
  if (totals[Counters::kWrongVerdict] > 0) {
    return kWrongVerdictExitCode;
  }
  const bool is_incomplete = statistics.is_aborted || totals.get_unanswered_count() > 0 ||
                             totals[Counters::kRefusedSavedPacket] > 0;
  return is_incomplete ? kUnansweredExitCode : 0;
}

std::string format_json_report(const Report& report) {
  const Statistics& statistics = *report.statistics;
  const GeneratorOptions& options = report.options;
  Json json =
      convert_rates(statistics.get_counters(Phase::kMeasuring), statistics.measured_duration);
  json.update(
      {{"requested_packet_rate", convert_optional(get_requested_packet_rate(options))},
       {"requested_connection_rate", convert_optional(get_requested_connection_rate(options))},
       {"requested_flood_rate", options.flood_rate},
       {"unsent_packet_count", statistics.unsent_packet_count},
       {"saved_latency_us", convert_latency(statistics.saved_latency_ns)},
       {"first_packet_latency_us", convert_latency(statistics.first_packet_latency_ns)},
       {"connect_time_us", convert_latency(statistics.connect_time_ns)},
       {"card_cpu_seconds", convert_optional(report.card_cpu_seconds)},
       {"generator_cpu_seconds", statistics.measured_cpu_seconds},
       {"opening_duration_s", to_seconds(report.opening_duration)},
       {"measurement_start_ns", to_monotonic_ns(report.measurement_start)},
       {"seed", options.seed},
       {"run_id", options.run_id},
       {"worker_count", options.worker_count},
       {"idle_limit_exceeded", statistics.has_exceeded_idle_limit},
       {"aborted", statistics.is_aborted}});
  const Counters totals = statistics.compute_totals();
  json.update(convert_counters(totals));
  json["verdict_counts"] = convert_verdict_counts(totals);
  for (std::size_t index = 0; index < kPhaseNames.size(); ++index) {
    json["phases"][kPhaseNames[index]] = convert_counters(statistics.phases[index]);
  }
  json["flood_stages"] = convert_flood_stages(report);
  json["timeline"] = convert_timeline(report);
  return json.dump(2) + '\n';
}

std::string format_text_report(const Report& report) {
  const Statistics& statistics = *report.statistics;
  const Counters totals = statistics.compute_totals();
  std::string text;
  const auto append_row = [&](std::string_view label, std::string_view value) {
    text += fmt::format("{:<27}{}\n", label, value);
  };
  const auto format_rate = [&](Counters::Index index) {
    return format_count(get_measured_rate(statistics, index));
  };
  const std::optional<double> requested_rate = get_requested_packet_rate(report.options);
  append_row("packets/s", fmt::format("{} (requested: {})", format_rate(Counters::kCorrect),
                                      requested_rate ? format_count(*requested_rate) : "max"));
  append_row("saved connections/s", format_rate(Counters::kSavedConnection));
  if (report.options.flood_rate > 0) {
    append_row("flood packets/s",
               fmt::format("{} accepted, {} refused", format_rate(Counters::kAcceptedFlood),
                           format_rate(Counters::kRefusedFlood)));
  }
  if (const std::optional<double> share = get_connected_share(totals)) {
    append_row("flooded servers' clients",
               fmt::format("{} of {} ({:.2f}%) connected within 3 s",
                           totals[Counters::kConnectedFloodClient], totals[Counters::kFloodClient],
                           100 * *share));
    append_row("connect time (us)", format_members(convert_latency(statistics.connect_time_ns)));
  }
  append_row("saved latency (us)", format_members(convert_latency(statistics.saved_latency_ns)));
  append_row("first packet latency (us)",
             format_members(convert_latency(statistics.first_packet_latency_ns)));
  append_row("sent packets", std::to_string(totals[Counters::kSent]));
  append_row("verdicts", format_members(convert_verdict_counts(totals)));
  append_row("refused", fmt::format("{} packets of saved connections, {} new connections",
                                    totals[Counters::kRefusedSavedPacket],
                                    totals[Counters::kRefusedConnection]));
  append_row("probed connections", std::to_string(totals[Counters::kProbedSession]));
  append_row("wrong verdicts", std::to_string(totals[Counters::kWrongVerdict]));
  append_row("lost connections", std::to_string(totals[Counters::kLostConnection]));
  append_row("unanswered packets", std::to_string(totals.get_unanswered_count()));
  append_row("result", describe_outcome(statistics));
  return text;
}

std::string format_count(double count) {
  for (const char* suffix : {"", "k", "M"}) {
    if (count < 999.5) {
      return fmt::format("{:.3g}{}", count, suffix);
    }
    count /= 1000;
  }
  return fmt::format("{:.3g}G", count);
}

}  // namespace flowring::generator
