#include "service/inspection/address_scanner.h"

#include "service/inspection/read_access.h"
#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

// Costs, in the time that the prefilter takes for one slot.
/// Of one entry of BackgroundTask::run_step().
constexpr std::int64_t kEntryCost = 12;
constexpr std::int64_t kPartitionCost = 128;
constexpr std::int64_t kCandidateCost = 32;
constexpr std::int64_t kPrefixCost = 4;

/// Between two checks of the budget.
constexpr std::uint64_t kRangeSlotCount = 1024;
constexpr std::size_t kMaxReaderCount = 256;
/// Of all readers.
constexpr std::size_t kMaxPrefixCount = 2 * kMaxAddressCount;
/// Building the filters takes at most one part in this many.
constexpr std::int64_t kFilterDebtFactor = 8;
/// A purge that finds at most this many records on the card never waits for an exporter.
constexpr std::size_t kMaxUndelayedDeletionCount = 1024;

}  // namespace

bool AddressScanner::add_addresses(NodeId reader_id, const AddressChunk& chunk, ByteReader bytes) {
  const auto prefixes =
      bytes.read_array<AddressPrefix>(bytes.get_remaining_bytes().size() / sizeof(AddressPrefix));
  if (chunk.total_count > kMaxAddressCount ||
      chunk.first_index + prefixes.size() > chunk.total_count) {
    return false;
  }
  if (chunk.first_index == 0) {
    remove_reader(reader_id);
    std::size_t prefix_count = chunk.total_count;
    for (const auto& [id, reader] : readers_) {
      prefix_count += reader.total_count;
    }
    if (prefix_count <= kMaxPrefixCount && readers_.size() < kMaxReaderCount) {
      AddressReader& reader = readers_[reader_id];
      reader.scan_id = chunk.scan_id;
      reader.total_count = chunk.total_count;
      reader.filter.reset_filter(chunk.total_count);
      reader.prefixes.reserve(chunk.total_count);
    }
  }
  // The reader learns of a discarded chunk from the reply to its request.
  if (const auto found = readers_.find(reader_id); found != readers_.end()) {
    AddressReader& reader = found->second;
    if (reader.scan_id == chunk.scan_id && reader.total_count == chunk.total_count &&
        reader.prefixes.size() == chunk.first_index) {
      reader.prefixes.insert(reader.prefixes.end(), prefixes.begin(), prefixes.end());
      for (const AddressPrefix& prefix : prefixes) {
        reader.filter.add_prefix(prefix);
      }
    }
  }
  return true;
}

bool AddressScanner::add_request(NodeId reader_id, const AddressScanRequest& request,
                                 ByteReader bytes, TimePoint now) {
  const auto words =
      bytes.read_array<std::uint64_t>(PartitionMask::get_word_count(store_.get_partition_count()));
  if (bytes.is_truncated()) {
    return false;
  }
  const auto found = readers_.find(reader_id);
  if (found == readers_.end() || !found->second.has_addresses(request.scan_id)) {
    AddressScanReply reply{.request_id = request.request_id};
    reply.header.flags = AddressScanReply::kUnknownScanFlag;
    sink_.send_message(reader_id, Channel::kData, {to_bytes(reply)});  // The request is repeated.
  } else if (AddressReader& reader = found->second;
             reader.request.request_id != request.request_id) {
    reset_request(reader);
    reader.request = request;
    reader.progress = {Phase::kListing, now, PartitionMask(words)};
    next_step_time_ = TimePoint::min();
  }
  return true;
}

void AddressScanner::remove_reader(NodeId reader_id) {
  if (const auto found = readers_.find(reader_id); found != readers_.end()) {
    reset_request(found->second);
    readers_.erase(found);
  }
}

void AddressScanner::reset_request(AddressReader& reader) {
  if (std::ranges::count(partition_readers_, &reader) != 0) {
    partition_readers_.clear();  // The others still lack the partition.
  }
  reader.partitions.clear();
  reader.records.clear();
}

StepWork AddressScanner::run_step(std::uint32_t entry_limit, TimePoint now) {
  slot_budget_ = entry_limit * kEntryCost;
  while (slot_budget_ > 0 && advance_scan(now)) {
  }
  bool has_work = false;
  is_late_ = false;
  for (auto& [id, reader] : readers_) {
    reader.send_replies(id, state_.get_device_paths(), sink_);
    reader.progress.awaits_exporter =
        reader.is_deleting() && reader.progress.found_record_count > kMaxUndelayedDeletionCount &&
        flow_log_server_.should_delay_deletions(now);
    has_work |= reader.progress.phase != Phase::kIdle;
    is_late_ |=
        (reader.takes_records() || reader.progress.phase == Phase::kWaiting) && reader.is_late(now);
  }
  next_step_time_ = !has_work          ? TimePoint::max()
                    : slot_budget_ > 0 ? now + kAddressRetryInterval
                                       : now;
  return {static_cast<std::uint32_t>(entry_limit + 1 - slot_budget_ / kEntryCost)};
}

/// Returns false if there is nothing to do at `now`.
bool AddressScanner::advance_scan(TimePoint now) {
  if (!partition_readers_.empty()) {
    scan_partition(now);
    return true;
  }
  if (!are_filters_filled_) {
    fill_filters();
    return true;
  }
  bool has_waiting_reader = false;
  for (auto& [id, reader] : readers_) {
    slot_budget_ -= kPrefixCost;
    if (reader.progress.phase == Phase::kListing) {
      list_partitions(reader);
      return true;
    }
    has_waiting_reader |= reader.progress.phase == Phase::kWaiting;
  }
  AddressReader* const leader = find_leading_reader(now);
  if (has_waiting_reader && (leader == nullptr || filter_debt_ <= 0)) {
    admit_waiting_readers();
  } else if (leader != nullptr) {
    start_partition(*leader);
  }
  return has_waiting_reader || leader != nullptr;
}

void AddressScanner::list_partitions(AddressReader& reader) {
  AddressReader::Progress& progress = reader.progress;
  for (PartitionId& id = progress.next_listed_id; id < store_.get_partition_count(); ++id) {
    if (progress.missing_partitions.has_partition(id)) {
      if (slot_budget_-- < 0) {
        return;
      }
      if (const PartitionHeader* header = store_.find_header(id);
          header != nullptr && is_assigned_owner(header->role)) {
        progress.pending_ids.push_back(id);
      }
    }
  }
  progress.listed_count = progress.pending_ids.size();
  progress.phase = progress.pending_ids.empty() ? Phase::kFinishing : Phase::kWaiting;
}

/// Also ends the requests that have no partition left.
AddressReader* AddressScanner::find_leading_reader(TimePoint now) {
  AddressReader* leader = nullptr;
  for (auto& [id, reader] : readers_) {
    AddressReader::Progress& progress = reader.progress;
    if (!reader.takes_records() || now < progress.retry_time) {
      continue;
    }
    while (!progress.pending_ids.empty() &&
           !progress.missing_partitions.has_partition(progress.pending_ids.front())) {
      progress.pending_ids.pop_front();
    }
    if (progress.pending_ids.empty()) {
      progress.phase = Phase::kFinishing;
    } else if (leader == nullptr || reader.get_remaining_count() < leader->get_remaining_count()) {
      leader = &reader;
    }
  }
  return leader;
}

void AddressScanner::admit_waiting_readers() {
  std::array<std::size_t, 2> counts{};
  for (auto& [id, reader] : readers_) {
    if (reader.progress.phase == Phase::kWaiting || reader.progress.phase == Phase::kScanning) {
      reader.progress.phase = Phase::kScanning;
      reader.added_count = 0;
      const auto first_ipv6 =
          std::ranges::lower_bound(reader.prefixes, 6, {}, &AddressPrefix::ip_version);
      counts[0] += first_ipv6 - reader.prefixes.begin();
      counts[1] += reader.prefixes.end() - first_ipv6;
    }
  }
  filters_[0].reset_filter(counts[0]);
  filters_[1].reset_filter(counts[1]);
  are_filters_filled_ = false;
  filter_debt_ = kFilterDebtFactor * kPrefixCost * static_cast<std::int64_t>(counts[0] + counts[1]);
}

void AddressScanner::fill_filters() {
  for (auto& [id, reader] : readers_) {
    for (; reader.progress.phase == Phase::kScanning && reader.added_count < reader.prefixes.size();
         slot_budget_ -= kPrefixCost) {
      if (slot_budget_ <= 0) {
        return;
      }
      const AddressPrefix& prefix = reader.prefixes[reader.added_count++];
      filters_[prefix.ip_version == 4 ? 0 : 1].add_prefix(prefix);
    }
  }
  are_filters_filled_ = true;
}

void AddressScanner::start_partition(AddressReader& leader) {
  partition_id_ = leader.progress.pending_ids.front();
  cursor_ = {};
  partition_readers_ = {&leader};
  for (auto& [id, reader] : readers_) {
    reader.partition_records.clear();
    if (&reader != &leader && reader.takes_records() &&
        reader.progress.missing_partitions.has_partition(partition_id_)) {
      partition_readers_.push_back(&reader);
    }
  }
}

/// Continues at `cursor_`, until the budget or the partition ends.
void AddressScanner::scan_partition(TimePoint now) {
  slot_budget_ -= kPartitionCost;
  filter_debt_ -= kPartitionCost;
  const Partition* partition = store_.find_partition(partition_id_);
  bool is_valid = partition != nullptr && acquire_read_access(executor_, *partition, now);
  while (is_valid) {
    const auto& [ipv4_table, ipv6_table] = partition->get_copy().tables;
    const std::uint64_t slot_count = ipv4_table.get_slots().size() + ipv6_table.get_slots().size();
    const auto first = static_cast<std::uint32_t>(cursor_.position);
    cursor_.position =
        std::min(first + EntryCursor::kEndPosition * kRangeSlotCount / (slot_count + 1),
                 EntryCursor::kEndPosition);
    is_valid = scan_table<Ipv4Address>(*partition, first, cursor_.position - 1, now) &&
               scan_table<Ipv6Address>(*partition, first, cursor_.position - 1, now);
    if (is_valid && cursor_.is_at_end()) {
      for (AddressReader* reader : partition_readers_) {
        reader->finish_partition(partition_id_);
      }
      ++scanned_partition_count_;
      break;
    }
    if (is_valid && slot_budget_ <= 0) {
      return;
    }
  }
  if (!is_valid) {
    partition_readers_.front()->defer_partition(now);
  }
  partition_readers_.clear();
}

/// Returns false if add_entry() has.
template <typename Address>
bool AddressScanner::scan_table(const Partition& partition, std::uint32_t first, std::uint32_t last,
                                TimePoint now) {
  const AddressPrefilter& filter = filters_[kIsIpv6<Address> ? 1 : 0];
  const RecordTable& table = partition.get_copy().tables[kIsIpv6<Address> ? 1 : 0];
  bool is_valid = true;
  if (!filter.is_empty() && table.get_entry_count() != 0) {
    const std::uint32_t slot_count = filter.visit_candidates<Address>(
        table, first, last,
        [&](const Slot& slot) { is_valid &= add_entry<Address>(partition, table, slot, now); });
    slot_budget_ -= slot_count;
    filter_debt_ -= slot_count;
  }
  return is_valid;
}

/// Returns false for a tombstone of an address that is being deleted, if a failover could bring
/// its record back.
template <typename Address>
[[gnu::noinline]] bool AddressScanner::add_entry(const Partition& partition,
                                                 const RecordTable& table, const Slot& slot,
                                                 TimePoint now) {
  slot_budget_ -= kCandidateCost;
  const TrackerRules& rules = policy_.get_rules();
  const Entry<Address> entry{table.read_key<Address>(slot), slot.value,
                             table.get_device_path_id(slot)};
  const RecordSummary summary = summarize_record(entry, *rules.timeouts);
  for (AddressReader* reader : partition_readers_) {
    slot_budget_ -= kPrefixCost;
    if (!reader->filter.may_contain_either_address(summary)) {
      continue;
    }
    slot_budget_ -= kCandidateCost;
    if (!contains_either_address(reader->prefixes, summary)) {
      continue;
    }
    if (!slot.value.is_live()) {
      if (reader->is_deleting() && !is_deletion_saved(partition, table, slot)) {
        return false;
      }
    } else if (reader->request.filter.matches_record(summary)) {
      const auto remaining_s = find_remaining_s(partition, entry, rules, now);
      if (remaining_s || reader->is_deleting()) {
        RecordSummary& record = reader->partition_records.emplace_back(summary);
        record.timeout_s = remaining_s.value_or(0);
        record.event = remaining_s ? RecordEvent::kNone : RecordEvent::kDestroy;
        record.device_path_id = static_cast<std::uint8_t>(entry.device_path_id);
      }
    }
  }
  return true;
}

/// Rules 5 and 9, for the tombstone in `slot`.
bool AddressScanner::is_deletion_saved(const Partition& partition, const RecordTable& table,
                                       const Slot& slot) const {
  return !partition.get_remote_copies().empty() && !partition.is_unsent(table, slot, true) &&
         replicator_.find_lagging_peer(
             partition, replicator_.get_last_write_number(partition.get_header(), slot)) == kNoPeer;
}

}  // namespace flowring
