#include "admin/monitoring/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <limits>
#include <unordered_map>

#include "admin/monitoring/exporter_status.h"
#include "admin/monitoring/health.h"
#include "base/utf8.h"

namespace flowring {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

/// Exported from 0, because increase() misses the first value of a series that appears later.
constexpr std::array kFailureVerdicts = {make_verdict(Action::kRefused, Reason::kTableFull),
                                         make_verdict(Action::kRefused, Reason::kReplicaFull),
                                         make_verdict(Action::kRefused, Reason::kUnconfirmedQuota),
                                         make_verdict(Action::kRefused, Reason::kOverload),
                                         make_verdict(Action::kRefused, Reason::kUnavailable),
                                         make_verdict(Action::kTimeout, Reason::kOverload),
                                         make_verdict(Action::kTimeout, Reason::kUnavailable)};

/// Groups series by metric name. Names are given without the prefix "flowring_".
class MetricSet {
 public:
  void add_gauge(const std::string& name, std::string_view help, auto value, Labels labels = {}) {
    add_series(name, help, MetricType::Gauge, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }

  void add_counter(const std::string& name, std::string_view help, auto value, Labels labels = {}) {
    add_series(name, help, MetricType::Counter, std::move(labels)).counter.value =
        static_cast<double>(value);
  }

  void add_histogram(const std::string& name, std::string_view help,
                     const DurationHistogram& source, Labels labels) {
    ClientMetric::Histogram& histogram =
        add_series(name, help, MetricType::Histogram, std::move(labels)).histogram;
    histogram.sample_sum = source.sum_seconds;
    for (std::size_t index = 0; index < source.bucket_counts.size(); ++index) {
      histogram.sample_count += source.bucket_counts[index];
      const bool is_last = index + 1 == source.bucket_counts.size();
      histogram.bucket.push_back(
          {histogram.sample_count, is_last ? std::numeric_limits<double>::infinity()
                                           : DurationHistogram::get_upper_bound_seconds(index)});
    }
  }

  std::string serialize_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  ClientMetric& add_series(const std::string& name, std::string_view help, MetricType type,
                           Labels labels) {
    const auto [position, is_new] = family_indexes_.try_emplace(name, families_.size());
    if (is_new) families_.push_back({"flowring_" + name, std::string(help), type, {}});
    ClientMetric& series = families_[position->second].metric.emplace_back();
    series.label = std::move(labels);
    return series;
  }

  std::vector<prometheus::MetricFamily> families_;
  std::unordered_map<std::string, std::size_t> family_indexes_;
};

Labels extend_labels(Labels labels, std::initializer_list<ClientMetric::Label> additions) {
  labels.insert(labels.end(), additions);
  return labels;
}

/// Converts a key of CardStatistics::counters or ::gauges. Prometheus reserves the suffix "_count".
std::string make_metric_name(std::string key) {
  if (constexpr std::string_view kSuffix = "_count"; key.ends_with(kSuffix)) {
    key.resize(key.size() - kSuffix.size());
    key = key.ends_with('y') ? key.substr(0, key.size() - 1) + "ies" : key + "s";
  }
  return "card_" + key;
}

void add_named_statistics(const CardStatistics& statistics, const Labels& labels,
                          MetricSet& metrics) {
  constexpr std::string_view kHelp = "A diagnostic value of `flowring status --json`.";
  const auto convert_to_base_unit = [](const std::string& key, std::uint64_t value) {
    return key.ends_with("_us")
               ? std::pair(make_metric_name(key.substr(0, key.rfind('_'))) + "_seconds",
                           static_cast<double>(value) / 1e6)
               : std::pair(make_metric_name(key), static_cast<double>(value));
  };
  for (const auto& [key, value] : statistics.counters) {
    const auto [name, base_value] = convert_to_base_unit(key, value);
    metrics.add_counter(name + "_total", kHelp, base_value, labels);
  }
  for (const auto& [key, value] : statistics.gauges) {
    const auto [name, base_value] = convert_to_base_unit(key, value);
    metrics.add_gauge(name, kHelp, base_value, labels);
  }
}

void add_verdict_counts(const std::string& name, std::string_view help,
                        const std::map<Verdict, std::uint64_t>& counts, const Labels& labels,
                        MetricSet& metrics) {
  for (const auto& [verdict, count] : counts) {
    metrics.add_counter(
        name, help, count,
        extend_labels(labels, {{"action", std::string(to_string(get_action(verdict)))},
                               {"reason", std::string(to_string(get_reason(verdict)))}}));
  }
}

void add_service_metrics(const MemberStatus& card, const Labels& labels, MetricSet& metrics) {
  const CardStatistics& statistics = card.statistics;
  metrics.add_gauge("owned_records", "Live records that a service card owns.",
                    statistics.owned_record_count, labels);
  metrics.add_gauge("replica_records", "Live records that a service card holds for other owners.",
                    statistics.replica_record_count, labels);
  metrics.add_gauge("record_limit", "The most owned and replica records of a service card.",
                    card.member.record_limit, labels);
  metrics.add_counter("copied_records_total", "Records sent in rebalances and repairs.",
                      statistics.copied_record_count, labels);
  add_verdict_counts("owner_verdicts_total", "Packets that a service card decided.",
                     statistics.verdict_counts, labels, metrics);
  metrics.add_histogram("replication_lag_seconds",
                        "Time from a sampled write to the replica's acknowledgement.",
                        statistics.latency, labels);
}

void add_interface_metrics(const CardStatistics& statistics, const Labels& labels,
                           MetricSet& metrics) {
  std::map<Verdict, std::uint64_t> counts = statistics.verdict_counts;
  for (const Verdict verdict : kFailureVerdicts) counts.try_emplace(verdict, 0);
  add_verdict_counts("verdicts_total", "Verdicts that an interface card returned to clients.",
                     counts, labels, metrics);
  metrics.add_histogram("verdict_latency_seconds",
                        "Time from a packet's arrival at an interface card to the owner's verdict.",
                        statistics.latency, labels);
}

void add_member_metrics(const MemberStatus& card, MetricSet& metrics) {
  const Member& member = card.member;
  const std::string_view role = to_string(member.role);
  const Labels labels = {{"card", std::to_string(member.card_id)},
                         {"host", replace_invalid_utf8(member.address.host)},
                         {"role", std::string(role.substr(0, role.find(' ')))}};
  metrics.add_gauge("card_up", "0 if a card or controller is suspected or dead.",
                    member.is_reachable(), labels);
  metrics.add_gauge("card_slow", "1 if a card answers, but packets keep waiting for it.",
                    !card.slowness_reason.empty(), labels);
  metrics.add_gauge("card_state", "1, labelled with the state of a card or controller.", 1,
                    extend_labels(labels, {{"state", card.state}}));
  metrics.add_gauge(
      "card_failure_domain", "1, labelled with the failure domain of a card or controller.", 1,
      extend_labels(labels,
                    {{"failure_domain", replace_invalid_utf8(member.get_failure_domain())}}));
  // An embedded card lags the log for as long as its application does not poll.
  if (card.state == "silent") return;
  metrics.add_gauge("card_ring_version", "The last log entry that a card is known to have applied.",
                    card.ring_version, labels);
  // A heartbeat lacks most counters, and exporting them as 0 would look like a counter reset.
  if (!card.is_fresh) return;

  const CardStatistics& statistics = card.statistics;
  metrics.add_counter("card_busy_seconds_total", "Time in duty cycles that had work.",
                      statistics.busy_seconds, labels);
  metrics.add_counter("card_cpu_seconds_total", "CPU time, including idle polling.",
                      statistics.cpu_seconds, labels);
  metrics.add_gauge("card_resident_bytes", "Resident memory.", statistics.resident_bytes, labels);
  add_named_statistics(statistics, labels, metrics);
  if (member.role == MemberRole::kServiceCard) add_service_metrics(card, labels, metrics);
  if (member.role == MemberRole::kInterfaceCard) add_interface_metrics(statistics, labels, metrics);
}

void add_cluster_metrics(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_gauge("ring_version", "The last committed log entry.", status.ring_version);
  metrics.add_gauge("policy_version", "The version of the active policy.", status.policy_version);
  metrics.add_gauge("store_available", "1 if the metadata store answers.",
                    status.is_store_available);
  metrics.add_gauge("rebalancing", "1 during a rebalance or repair.", status.is_rebalancing);
  metrics.add_gauge("connections", "Live records, each counted once.", status.connection_count);
  metrics.add_gauge("capacity_connections", "Connections that fit with one service card down.",
                    status.capacity.capacity);
  metrics.add_gauge("uncounted_partitions",
                    "Partitions whose records flowring_connections may lack.",
                    status.uncounted_partition_count);
  metrics.add_gauge("degraded_partitions", "Partitions with fewer than two complete copies.",
                    status.degraded_partition_count);
  metrics.add_gauge("moving_partitions", "Partitions that have yet to reach their planned cards.",
                    status.moving_partition_count);
  metrics.add_gauge("rebalance_partitions", "Moved and moving partitions of the current rebalance.",
                    status.rebalance_partition_count);
  metrics.add_gauge("same_host_partitions",
                    "Partitions without complete, reachable copies on two hosts.",
                    status.same_host_partition_count);
  metrics.add_gauge("same_domain_partitions",
                    "Partitions without complete, reachable copies in two failure domains.",
                    status.same_domain_partition_count);
  metrics.add_counter("lost_partitions_total", "Partitions that lost all their copies.",
                      status.lost_partition_count);
}

void add_health_metrics(const Health& health, MetricSet& metrics) {
  for (const std::string_view state : kHealthStateNames) {
    metrics.add_gauge("health_state", "1 for the state that `flowring status` shows.",
                      state == to_string(health.state), {{"state", std::string(state)}});
  }
  metrics.add_gauge("limited_subscribers", "Addresses or prefixes at a limit of the policy.",
                    health.limited_subscriber_count);
  std::map<Labels, int> problem_counts;
  for (const HealthProblem& problem : health.problems) {
    Labels labels = {{"kind", std::string(problem.kind)},
                     {"severity", std::string(to_string(problem.severity))}};
    for (const auto& [name, value] : problem.labels) {
      labels.push_back({name, replace_invalid_utf8(value)});
    }
    ++problem_counts[labels];
  }
  for (const auto& [labels, count] : problem_counts) {
    metrics.add_gauge("health_problem", "Problems that `flowring status` shows.", count, labels);
  }
}

void add_bridge_metrics(const bridge::BridgeReport& report, MetricSet& metrics) {
  const Labels labels = {{"bridge", report.name}, {"host", report.host}};
  metrics.add_gauge("bridge_up", "1 if a bridge forwards.", report.state == "forwarding", labels);
  metrics.add_gauge("bridge_state", "1, labelled with the state of a bridge.", 1,
                    extend_labels(labels, {{"state", report.state}}));
  if (report.state == "missing") return;

  metrics.add_gauge("bridge_threads", "Forwarding threads.", report.thread_count, labels);
  metrics.add_counter("bridge_busy_seconds_total", "Time of all threads in cycles that had work.",
                      report.busy_seconds, labels);
  metrics.add_gauge("bridge_pending_frames", "Frames that await a verdict.",
                    report.pending_frame_count, labels);
  for (const bridge::DeviceReport& device : report.devices) {
    const Labels device_labels = extend_labels(labels, {{"device", device.name}});
    metrics.add_gauge("bridge_link_up", "1 if a device has a carrier.", device.link == "up",
                      device_labels);
    for (const auto& [outcome, count] : device.frame_counts) {
      metrics.add_counter("bridge_frames_total", "What became of the frames received on a device.",
                          count, extend_labels(device_labels, {{"outcome", outcome}}));
    }
  }
}

void add_exporter_metrics(const ClusterStatus& status, MetricSet& metrics) {
  for (const ExporterStatus& exporter : summarize_exporters(status)) {
    const Labels labels = {{"exporter", exporter.name}};
    metrics.add_gauge("exporter_up", "1 if running processes read an exporter's whole flow log.",
                      exporter.is_running, labels);
    metrics.add_gauge("exporter_buffered_records", "Records that wait for an exporter.",
                      exporter.buffered_record_count, labels);
    metrics.add_gauge("exporter_buffer_used_ratio", "How full an exporter's fullest buffer is.",
                      exporter.buffer_used_fraction, labels);
    // The sums can dip while partitions move, which a counter would show as a reset.
    metrics.add_gauge("exporter_lost_records", "Connections that a full buffer has discarded.",
                      exporter.lost_record_count, labels);
    metrics.add_gauge("exporter_lost_log_records", "Logged packets that were discarded.",
                      exporter.lost_log_record_count, labels);
  }
  for (const MemberStatus& card : status.service_cards) {
    for (const auto& [name, id] : status.flow_exporters) {
      const auto& logs = card.statistics.flow_logs;
      if (const auto log = std::ranges::find(logs, id, &FlowLogStatistics::exporter_id);
          log != logs.end()) {
        const Labels labels = {{"exporter", name}, {"card", std::to_string(card.member.card_id)}};
        metrics.add_counter("exported_records_total", "Records that an exporter has acknowledged.",
                            log->exported_record_count, labels);
        metrics.add_counter("skipped_interim_records_total",
                            "Interim records that yielded to an exporter's backlog.",
                            log->skipped_interim_record_count, labels);
      }
    }
  }
}

void add_rule_metrics(const ClusterSample& sample, MetricSet& metrics) {
  std::map<Labels, std::uint64_t> counter_totals;
  for (std::size_t index = 0; index < sample.rules->size(); ++index) {
    const RuleDescription& rule = (*sample.rules)[index];
    metrics.add_counter("rule_hits_total", "Packets that a rule of the active policy decided.",
                        sample.get_hit_count(index),
                        {{"index", std::to_string(index)},
                         {"file", rule.file},
                         {"line", std::to_string(rule.line)},
                         {"rule", rule.text}});
    for (const CounterUse& use : rule.counter_uses) {
      counter_totals[{{"table", use.table}, {"counter", use.name}}] += sample.get_hit_count(index);
    }
  }
  for (const auto& [labels, total] : counter_totals) {
    metrics.add_counter("counted_packets_total", "Hits of the rules that have a named counter.",
                        total, labels);
  }
}

}  // namespace

std::string format_metrics(const std::optional<ClusterSample>& sample) {
  MetricSet metrics;
  metrics.add_gauge("controller_leader", "1 if this controller leads and exports the cluster.",
                    sample.has_value());
  if (sample) {
    const ClusterStatus& status = sample->status;
    add_cluster_metrics(status, metrics);
    add_health_metrics(assess_health(status, sample->bridges), metrics);
    for (const MemberStatus* card : status.list_members()) add_member_metrics(*card, metrics);
    for (const bridge::BridgeReport& report : sample->bridges) add_bridge_metrics(report, metrics);
    add_exporter_metrics(status, metrics);
    add_rule_metrics(*sample, metrics);
  }
  return metrics.serialize_text();
}

}  // namespace flowring
