#include "inspect/table_scan.h"

namespace flowring {
namespace {

/// One link can buffer a full reply to every cursor.
constexpr RingPosition kMaxCursorCount = 24;
constexpr Duration kReplyTimeout = std::chrono::milliseconds(100);
/// The pause between redirects while cards disagree on the owner.
constexpr Duration kRedirectInterval = std::chrono::milliseconds(1);

}  // namespace

TableScan::TableScan(const ScanRequest& request, std::vector<NodeAddress> interface_cards,
                     MessageSink& sink)
    : ClusterReader(std::move(interface_cards), sink), request_(request) {
  const auto [begin, end] = request.range;
  const RingPosition length = (end - begin + kMaxCursorCount - 1) / kMaxCursorCount;
  for (RingPosition position = begin; position < end; position += length) {
    cursors_.push_back({{position, std::min(position + length, end)}});
  }
}

void TableScan::handle_card_message(NodeId card, MessageType type, ByteReader reader,
                                    TimePoint now) {
  const auto* reply = reader.read_value<ScanReply>();
  if (type != MessageType::kScanReply || reply == nullptr) {
    return;
  }
  const auto records = reader.read_array<RecordSummary>(reply->record_count);
  const auto paths = reader.read_array<DevicePath>(reply->device_path_count);
  // After one reply has advanced the cursor, the replies to repeated requests match no cursor.
  const auto cursor = std::find_if(cursors_.begin(), cursors_.end(), [&](const Cursor& candidate) {
    return candidate.range.begin == reply->range.begin;
  });
  if (cursor == cursors_.end() || reader.is_truncated()) {
    return;
  }
  const bool is_redirect = reply->range.end <= reply->range.begin;
  if (is_redirect && (card != cursor->card || !cursor->is_reply_awaited)) {
    return;
  }
  // A card that is cut off from the log may name itself forever.
  cursor->card = is_redirect && reply->next_owner == card ? kNoNode : reply->next_owner;
  cursor->is_reply_awaited = false;
  cursor->next_request_time = is_redirect && cursor->was_redirected ? now + kRedirectInterval : now;
  cursor->was_redirected = is_redirect;
  if (is_redirect) {
    return;
  }

  progress_timer_.record_progress();
  records_.insert(records_.end(), records.begin(), records.end());
  if (paths.size() > device_paths_.size()) {
    device_paths_.assign(paths.begin(), paths.end());  // The cluster only appends to its list.
  }
  if ((request_.header.flags & ScanRequest::kCountFlag) != 0) {
    // A card of an earlier release ignores the flag, and sends the records.
    const auto* count = reader.read_value<std::uint64_t>();
    counted_record_count_ += count != nullptr ? *count : records.size();
  }
  if (const auto* details = reader.read_value<RecordDetails>()) {
    details_ = *details;
  }
  if (const auto* trace = reader.read_value<PacketTrace>()) {
    trace_ = *trace;
  }
  cursor->range.begin = reply->range.end;
  if (cursor->range.begin >= cursor->range.end) {
    cursors_.erase(cursor);
  }
}

TimePoint TableScan::send_requests(TimePoint now) {
  if (!is_finished() && progress_timer_.has_expired(now, kScanProgressTimeout)) {
    throw_unreadable_partition(cursors_.front().range.begin / kPositionsPerPartition);
  }
  TimePoint deadline = TimePoint::max();
  for (Cursor& cursor : cursors_) {
    if (now >= cursor.next_request_time) {
      if (cursor.is_reply_awaited || !get_cards().contains(cursor.card)) {
        cursor.card = choose_random_card();  // Every card can name the owner.
      }
      request_.range = cursor.range;
      get_sink().send_message(cursor.card, Channel::kData, {to_bytes(request_)});
      cursor.is_reply_awaited = true;
      cursor.next_request_time = now + kReplyTimeout;
    }
    deadline = std::min(deadline, cursor.next_request_time);
  }
  return deadline;
}

NodeId TableScan::choose_random_card() {
  const CardIds& cards = get_cards();
  return std::next(cards.begin(), static_cast<std::ptrdiff_t>(random_engine_() % cards.size()))
      ->first;
}

}  // namespace flowring
