#include "export/flow_log_reader.h"

#include <utility>

namespace flowring {
namespace {

using std::chrono::milliseconds;

/// The records of a log that arrive in this time share one acknowledgement.
constexpr Duration kPassInterval = milliseconds(100);
constexpr Duration kReplyTimeout = milliseconds(500);
constexpr Duration kBlockedRetryInterval = milliseconds(2);
/// Bounds the rate at which a file is synchronized, unless a batch has kMinEarlyBatchSize bytes.
constexpr Duration kBatchInterval = milliseconds(20);
constexpr std::size_t kMinEarlyBatchSize = 1 << 20;
/// A stop waits for two batches, so each shall take the output about this long.
constexpr Duration kTargetWriteDuration = milliseconds(500);
constexpr std::size_t kMinBatchSizeLimit = 128 << 10;
constexpr std::size_t kMaxBatchSizeLimit = 8 << 20;
constexpr Duration kRenewalInterval = milliseconds(500);
/// After one write has taken this long, another process may take over.
constexpr Duration kMaxClaimedWriteDuration = std::chrono::seconds(30);
constexpr Duration kStandbyDuration = std::chrono::seconds(1);
constexpr std::size_t kTotalCursorCount = 64;
constexpr std::size_t kMaxCardCursorCount = 8;

}  // namespace

FlowLogReader::FlowLogReader(const FlowLogReaderConfig& config,
                             std::vector<NodeAddress> interface_cards, MessageSink& sink)
    : ClusterReader(std::move(interface_cards), sink),
      config_(config),
      logs_(get_log_index(config.partition_count)),
      batch_size_limit_(kMinBatchSizeLimit) {}

std::optional<std::vector<std::byte>> FlowLogReader::take_batch(TimePoint now) {
  if (written_positions_ || batch_.positions.empty() ||
      (now < take_time_ + kBatchInterval && batch_.records.size() < kMinEarlyBatchSize)) {
    return std::nullopt;
  }
  take_time_ = now;
  taken_size_ = batch_.records.size();
  ++taken_batch_count_;
  written_positions_ = std::exchange(batch_.positions, {});
  return std::exchange(batch_.records, {});
}

void FlowLogReader::acknowledge_batch(TimePoint now) {
  const std::size_t target_size =
      taken_size_ * kTargetWriteDuration / std::max(now - take_time_, kBatchInterval);
  batch_size_limit_ = std::clamp(target_size, kMinBatchSizeLimit, kMaxBatchSizeLimit);
  const PositionsByCard written_positions = std::exchange(written_positions_, std::nullopt).value();
  for (const auto& [node_id, positions] : written_positions) {
    for (const FlowLogPosition& position : positions) {
      std::uint64_t& unconfirmed_position = logs_[position.index].unconfirmed_position;
      unconfirmed_count_ += unconfirmed_position == 0 ? 1 : 0;
      unconfirmed_position = std::max(unconfirmed_position, position.position);
    }
    if (const auto card = cards_.find(node_id); card != cards_.end()) {
      std::ranges::copy(positions, std::back_inserter(card->second.unsent_positions));
    }
  }
}

void FlowLogReader::handle_card_change() {
  std::erase_if(cards_, [&](const auto& entry) { return !get_cards().contains(entry.first); });
  for (const auto& [node_id, card_id] : get_cards()) {
    std::vector<Cursor>& cursors = cards_[node_id].cursors;
    if (!cursors.empty()) {
      continue;
    }
    const auto count = static_cast<FlowLogIndex>(
        std::clamp<std::size_t>(kTotalCursorCount / get_cards().size(), 1, kMaxCardCursorCount));
    const FlowLogIndex end = get_log_index(config_.share.end);
    const FlowLogIndex length = (end - get_log_index(config_.share.begin) + count - 1) / count;
    for (FlowLogIndex begin = get_log_index(config_.share.begin); begin < end; begin += length) {
      cursors.push_back({begin, std::min(begin + length, end)});
    }
  }
}

void FlowLogReader::handle_card_message(NodeId node_id, MessageType type, ByteReader reader,
                                        TimePoint now) {
  if (type == MessageType::kFlowLogAcknowledgement) {
    handle_confirmation(reader);
  } else if (const auto card = cards_.find(node_id);
             type == MessageType::kFlowLogReply && card != cards_.end() && !is_stopping_) {
    handle_reply(node_id, card->second, reader, now);
  }
}

void FlowLogReader::handle_reply(NodeId node_id, Card& card, ByteReader reader, TimePoint now) {
  const auto* reply = reader.read_value<FlowLogReply>();
  if (reply == nullptr) {
    return;
  }
  const auto cursor = std::ranges::find(card.cursors, reply->request_id, &Cursor::request_id);
  if (cursor == card.cursors.end()) {
    return;
  }
  const std::uint8_t flags = reply->header.flags;
  if ((flags & FlowLogReply::kForgottenFlag) != 0) {
    throw std::runtime_error("`flowring export forget` has removed this exporter's name");
  }
  if ((flags & FlowLogReply::kStandbyFlag) != 0) {
    standby_end_time_ = now + kStandbyDuration;
  }
  // A card that has only just joined may not know the earlier process yet.
  if (reply->owned_partition_count != 0 && !is_standby(now)) {
    if (start_generation_ != 0 && start_generation_ != reply->start_generation) {
      throw ClusterRestartError();
    }
    start_generation_ = reply->start_generation;
    read_runs(node_id, *cursor, reader);
  }
  card.owned_partition_count = is_standby(now) ? 0 : reply->owned_partition_count;
  if (!has_all_partitions_) {
    std::uint32_t partition_count = 0;
    for (const auto& entry : cards_) {
      partition_count += entry.second.owned_partition_count;
    }
    has_all_partitions_ = partition_count >= config_.partition_count;
  }
  if ((flags & FlowLogReply::kTruncatedFlag) != 0) {
    cursor->next_pass_time = now + kBlockedRetryInterval;
  }
  const bool is_at_end = reply->end >= cursor->end;
  cursor->request_id = 0;
  cursor->next = is_at_end ? cursor->begin : reply->end;
  cursor->next_request_time = is_at_end ? cursor->next_pass_time : now;
}

/// A run starts at the first record that its card has, so it leaves no gap after `read_position`.
void FlowLogReader::read_runs(NodeId node_id, Cursor& cursor, ByteReader reader) {
  while (const auto* run = reader.read_value<FlowLogRun>()) {
    const ByteSpan records = reader.read_array<std::byte>(run->size);
    if (records.empty() || run->index >= logs_.size() || !are_valid_flow_records(records)) {
      return;
    }
    std::uint64_t& read_position = logs_[run->index].read_position;
    const ByteSpan new_records =
        records.subspan(select_first_records(records, SIZE_MAX, read_position).size());
    batch_.records.insert(batch_.records.end(), new_records.begin(), new_records.end());
    visit_flow_records(new_records,
                       [&](const FlowRecord& record) { read_position = record.position; });
    // Records that were read before are acknowledged again, because their owner has changed.
    batch_.positions[node_id].push_back({read_position, run->index});
    cursor.awaited_batch_number = taken_batch_count_ + 1;
  }
}

void FlowLogReader::handle_confirmation(ByteReader reader) {
  reader.read_value<FlowLogAcknowledgement>();
  while (const auto* position = reader.read_value<FlowLogPosition>()) {
    if (position->index < logs_.size() && position->position != 0 &&
        logs_[position->index].unconfirmed_position == position->position) {
      logs_[position->index].unconfirmed_position = 0;
      --unconfirmed_count_;
    }
  }
}

TimePoint FlowLogReader::send_requests(TimePoint now) {
  if (is_stopping_ && now >= next_repeat_time_) {
    // The first interval lets the usual confirmations arrive.
    if (std::exchange(next_repeat_time_, now + kPassInterval) != TimePoint::min()) {
      repeat_unconfirmed_positions();
    }
  }
  renew_claims(now);
  TimePoint deadline = is_stopping_ ? next_repeat_time_ : TimePoint::max();
  const std::uint64_t acknowledged_batch_count = taken_batch_count_ - (written_positions_ ? 1 : 0);
  for (auto& [node_id, card] : cards_) {
    send_acknowledgements(node_id, card);
    if (!card.unsent_positions.empty()) {
      deadline = std::min(deadline, now + kBlockedRetryInterval);
      continue;
    }
    for (Cursor& cursor : card.cursors) {
      if (is_stopping_ || batch_.records.size() >= batch_size_limit_ ||
          (cursor.next == cursor.begin && cursor.awaited_batch_number > acknowledged_batch_count)) {
        continue;
      }
      if (now >= cursor.next_request_time) {
        send_request(node_id, cursor, now);
      }
      deadline = std::min(deadline, cursor.next_request_time);
    }
  }
  return deadline;
}

/// The partitions may have moved, and no later pass will show their owners.
void FlowLogReader::repeat_unconfirmed_positions() {
  std::deque<FlowLogPosition> positions;
  for (FlowLogIndex index = 0; index < logs_.size(); ++index) {
    if (logs_[index].unconfirmed_position != 0) {
      positions.push_back({logs_[index].unconfirmed_position, index});
    }
  }
  for (auto& [node_id, card] : cards_) {
    if (card.unsent_positions.empty()) {
      card.unsent_positions = positions;
    }
  }
}

void FlowLogReader::send_acknowledgements(NodeId node_id, Card& card) {
  const FlowLogAcknowledgement header{.start_generation = start_generation_,
                                      .exporter_id = config_.exporter_id};
  for (auto& unsent = card.unsent_positions; !unsent.empty();) {
    const auto end =
        unsent.begin() +
        std::min<std::ptrdiff_t>(std::ssize(unsent), FlowLogAcknowledgement::kMaxPositionCount);
    const std::vector positions(unsent.begin(), end);
    if (!get_sink().send_message(node_id, Channel::kData,
                                 {to_bytes(header), std::as_bytes(std::span(positions))})) {
      return;
    }
    unsent.erase(unsent.begin(), end);
  }
}

/// The cursors may all be waiting for the output. An empty request shows that the process runs.
void FlowLogReader::renew_claims(TimePoint now) {
  if (written_positions_ && now >= next_renewal_time_ &&
      now < take_time_ + kMaxClaimedWriteDuration) {
    next_renewal_time_ = now + kRenewalInterval;
    const FlowLogRequest request = make_request(++last_request_id_);
    for (const auto& [node_id, card] : cards_) {
      get_sink().send_message(node_id, Channel::kData, {to_bytes(request)});
    }
  }
}

FlowLogRequest FlowLogReader::make_request(std::uint64_t request_id) const {
  return {.request_id = request_id,
          .start_unix_time_ns = config_.start_unix_time_ns,
          .share = config_.share,
          .exporter_id = config_.exporter_id};
}

void FlowLogReader::send_request(NodeId node_id, Cursor& cursor, TimePoint now) {
  // A repeated request keeps its id, so that a slow card's reply still counts.
  if (cursor.request_id == 0) {
    cursor.request_id = ++last_request_id_;
  }
  if (cursor.next == cursor.begin) {
    cursor.next_pass_time = now + kPassInterval;
  }
  FlowLogRequest request = make_request(cursor.request_id);
  request.begin = cursor.next;
  request.end = cursor.end;
  const bool is_sent = get_sink().send_message(node_id, Channel::kData, {to_bytes(request)});
  cursor.next_request_time = now + (is_sent ? kReplyTimeout : kBlockedRetryInterval);
}

}  // namespace flowring
