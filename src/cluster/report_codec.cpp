#include "cluster/report_codec.h"

#include <algorithm>

#include "cluster/log_codec.h"

namespace flowring {
namespace {

using NamedCounts = std::map<std::string, std::uint64_t>;
using NamedCountMessages = google::protobuf::RepeatedPtrField<proto::NamedCount>;
using CountsByVerdict = std::map<Verdict, std::uint64_t>;
using VerdictCountMessages = google::protobuf::RepeatedPtrField<proto::IndexedCount>;

NamedCountMessages encode_named_counts(const NamedCounts& counts) {
  NamedCountMessages messages;
  for (const auto& [name, count] : counts) {
    proto::NamedCount* message = messages.Add();
    message->set_name(name);
    message->set_count(count);
  }
  return messages;
}

NamedCounts decode_named_counts(const NamedCountMessages& messages) {
  NamedCounts counts;
  for (const proto::NamedCount& message : messages) {
    counts[message.name()] = message.count();
  }
  return counts;
}

VerdictCountMessages encode_verdict_counts(const CountsByVerdict& counts) {
  VerdictCountMessages messages;
  for (const auto& [verdict, count] : counts) {
    proto::IndexedCount* message = messages.Add();
    message->set_index(static_cast<std::uint32_t>(verdict));
    message->set_count(count);
  }
  return messages;
}

CountsByVerdict decode_verdict_counts(const VerdictCountMessages& messages) {
  CountsByVerdict counts;
  for (const proto::IndexedCount& message : messages) {
    counts[static_cast<Verdict>(message.index())] = message.count();
  }
  return counts;
}

}  // namespace

proto::CardStatistics encode_statistics(const CardStatistics& statistics) {
  proto::CardStatistics message;
  message.set_is_detailed(statistics.is_detailed);
  message.set_owned_record_count(statistics.owned_record_count);
  message.set_replica_record_count(statistics.replica_record_count);
  message.set_packet_count(statistics.packet_count);
  message.set_copied_record_count(statistics.copied_record_count);
  message.set_network_entry_interval_ns(statistics.network_entry_interval.count());
  message.set_compiled_policy_version(statistics.compiled_policy_version);
  message.set_swept_policy_version(statistics.swept_policy_version);
  message.set_swept_term(statistics.swept_term);
  message.set_busy_seconds(statistics.busy_seconds);
  message.set_cpu_wait_seconds(statistics.cpu_wait_seconds);
  message.set_table_bytes(statistics.table_bytes);
  message.set_request_cycle_count(statistics.request_cycle_count);
  message.set_packets_per_second(statistics.packets_per_second);
  message.set_clock_seconds(statistics.clock_seconds);
  for (const PartitionLoad& load : statistics.hottest_partitions) {
    proto::PartitionLoad& item = *message.add_hottest_partitions();
    item.set_partition(load.partition);
    item.set_packets_per_second(load.packets_per_second);
    item.set_connection(load.connection);
  }
  *message.mutable_recent_verdict_counts() =
      encode_verdict_counts(statistics.recent_verdict_counts);
  for (const ClientIdentity& client : statistics.clients) {
    proto::ClientIdentity& item = *message.add_clients();
    *item.mutable_protocols() = encode_protocol_range(client.protocols);
    item.set_pid(client.pid);
    item.set_host(client.host.to_string());
    item.set_program(client.program.to_string());
  }
  if (!statistics.is_detailed) {
    return message;
  }
  message.set_cpu_seconds(statistics.cpu_seconds);
  message.set_resident_bytes(statistics.resident_bytes);
  *message.mutable_counters() = encode_named_counts(statistics.counters);
  *message.mutable_gauges() = encode_named_counts(statistics.gauges);
  *message.mutable_verdict_counts() = encode_verdict_counts(statistics.verdict_counts);
  *message.mutable_refused_sources() = encode_named_counts(statistics.refused_sources);
  *message.mutable_refused_destinations() = encode_named_counts(statistics.refused_destinations);
  *message.mutable_limited_subscribers() = encode_named_counts(statistics.limited_subscribers);
  for (const FlowLogStatistics& log : statistics.flow_logs) {
    proto::FlowLogStatistics& item = *message.add_flow_logs();
    item.set_exporter_id(log.exporter_id);
    item.set_is_read(log.is_read);
    item.set_has_recent_loss(log.has_recent_loss);
    item.set_buffer_used_bytes(log.buffer_used_bytes);
    item.set_buffer_limit_bytes(log.buffer_limit_bytes);
    item.set_buffered_record_count(log.buffered_record_count);
    item.set_lost_record_count(log.lost_record_count);
    item.set_lost_log_record_count(log.lost_log_record_count);
    item.set_exported_record_count(log.exported_record_count);
    item.set_skipped_interim_record_count(log.skipped_interim_record_count);
  }
  const DurationHistogram& latency = statistics.latency;
  message.mutable_latency_bucket_counts()->Add(latency.bucket_counts.begin(),
                                               latency.bucket_counts.end());
  message.set_latency_sum_seconds(latency.sum_seconds);
  return message;
}

CardStatistics decode_statistics(const proto::CardStatistics& message) {
  CardStatistics statistics;
  statistics.is_detailed = message.is_detailed();
  statistics.owned_record_count = message.owned_record_count();
  statistics.replica_record_count = message.replica_record_count();
  statistics.packet_count = message.packet_count();
  statistics.copied_record_count = message.copied_record_count();
  statistics.network_entry_interval = Duration(message.network_entry_interval_ns());
  statistics.compiled_policy_version = message.compiled_policy_version();
  statistics.swept_policy_version = message.swept_policy_version();
  statistics.swept_term = message.swept_term();
  statistics.busy_seconds = message.busy_seconds();
  statistics.cpu_wait_seconds = message.cpu_wait_seconds();
  statistics.table_bytes = message.table_bytes();
  statistics.request_cycle_count = message.request_cycle_count();
  statistics.packets_per_second = message.packets_per_second();
  statistics.clock_seconds = message.clock_seconds();
  for (const proto::PartitionLoad& load : message.hottest_partitions()) {
    statistics.hottest_partitions.push_back(
        {load.partition(), load.packets_per_second(), load.connection()});
  }
  for (const proto::ClientIdentity& client : message.clients()) {
    statistics.clients.push_back({decode_protocol_range(client.protocols()), client.pid(),
                                  decltype(ClientIdentity::host)(client.host()),
                                  decltype(ClientIdentity::program)(client.program())});
  }
  statistics.cpu_seconds = message.cpu_seconds();
  statistics.resident_bytes = message.resident_bytes();
  statistics.counters = decode_named_counts(message.counters());
  statistics.gauges = decode_named_counts(message.gauges());
  statistics.verdict_counts = decode_verdict_counts(message.verdict_counts());
  statistics.recent_verdict_counts = decode_verdict_counts(message.recent_verdict_counts());
  statistics.refused_sources = decode_named_counts(message.refused_sources());
  statistics.refused_destinations = decode_named_counts(message.refused_destinations());
  statistics.limited_subscribers = decode_named_counts(message.limited_subscribers());
  for (const proto::FlowLogStatistics& log : message.flow_logs()) {
    statistics.flow_logs.push_back({log.exporter_id(), log.is_read(), log.has_recent_loss(),
                                    log.buffer_used_bytes(), log.buffer_limit_bytes(),
                                    log.buffered_record_count(), log.lost_record_count(),
                                    log.lost_log_record_count(), log.exported_record_count(),
                                    log.skipped_interim_record_count()});
  }
  if (message.latency_bucket_counts_size() == DurationHistogram::kBucketCount) {
    std::copy_n(message.latency_bucket_counts().begin(), DurationHistogram::kBucketCount,
                statistics.latency.bucket_counts.begin());
    statistics.latency.sum_seconds = message.latency_sum_seconds();
  }
  return statistics;
}

proto::PartitionReport encode_partition_report(const PartitionReport& report) {
  proto::PartitionReport message;
  for (const PartitionReport::CompleteCopy& copy : report.complete_copies) {
    auto* item = message.add_complete_copies();
    item->set_partition(copy.partition);
    item->set_holder(copy.holder);
    item->set_created_version(copy.created_version);
  }
  for (const PartitionReport::ActiveTransfer& transfer : report.active_transfers) {
    auto* item = message.add_active_transfers();
    item->set_partition(transfer.partition);
    item->set_term(transfer.term);
    item->set_record_count(transfer.record_count);
  }
  for (const PartitionReport::Recovery& recovery : report.recoveries) {
    auto* item = message.add_recoveries();
    item->set_partition(recovery.partition);
    item->set_term(recovery.term);
    for (const Copy& source : recovery.sources) {
      item->add_source_holders(source.holder);
    }
  }
  return message;
}

}  // namespace flowring
