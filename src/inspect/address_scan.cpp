#include "inspect/address_scan.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kChunkPrefixCount =
    (kMaxMessageSize - sizeof(AddressChunk)) / sizeof(AddressPrefix);
/// While a link has no room.
constexpr Duration kSendRetryInterval = 1ms;
/// From a card's last reply to its next request. It may have become the owner of more partitions.
constexpr Duration kNextRequestDelay = 50ms;
/// A repetition keeps the link, and detects that the card has lost the addresses.
constexpr Duration kRepetitionInterval = 250ms;

}  // namespace

void AddressScan::start_scan(std::vector<AddressPrefix> prefixes, const RecordFilter& filter,
                             std::uint8_t flags) {
  prefixes_ = std::move(prefixes);
  normalize_prefixes(prefixes_);
  request_ = {.scan_id = request_.scan_id + 1, .filter = filter};
  request_.header.flags = flags;
  missing_partitions_ = PartitionMask(partition_count_);
  missing_count_ = prefixes_.empty() ? 0 : partition_count_;
  progress_timer_ = {};
  records_.clear();
  cards_.clear();
  handle_card_change();
}

void AddressScan::handle_card_change() {
  std::erase_if(cards_, [&](const auto& item) { return !get_cards().contains(item.first); });
  for (const auto& [node_id, card_id] : get_cards()) {
    cards_.try_emplace(node_id);
  }
}

void AddressScan::handle_card_message(NodeId card_id, MessageType type, ByteReader reader,
                                      TimePoint now) {
  const auto* reply = reader.read_value<AddressScanReply>();
  const auto found = cards_.find(card_id);
  if (type != MessageType::kAddressScanReply || reply == nullptr || found == cards_.end() ||
      reply->request_id != found->second.request_id) {
    return;
  }
  Card& card = found->second;
  const auto partitions = reader.read_array<ScannedPartition>(reply->partition_count);
  const auto records = reader.read_array<RecordSummary>(reply->record_count);
  const auto paths = reader.read_array<DevicePath>(reply->device_path_count);
  // The link was reset, or the card has no room for the addresses.
  if ((reply->header.flags & AddressScanReply::kUnknownScanFlag) != 0 ||
      reply->reply_number != card.reply_number++ || reader.is_truncated()) {
    card = {};
    card.next_send_time = now + kNextRequestDelay;
    return;
  }
  if (paths.size() > device_paths_.size()) {
    device_paths_.assign(paths.begin(), paths.end());
  }
  card.partitions.insert(card.partitions.end(), partitions.begin(), partitions.end());
  card.records.insert(card.records.end(), records.begin(), records.end());
  take_complete_partitions(card);
  if ((reply->header.flags & AddressScanReply::kLastFlag) != 0) {
    card.request_id = 0;
    card.reply_number = 0;
    card.next_send_time = now + kNextRequestDelay;
  }
}

void AddressScan::take_complete_partitions(Card& card) {
  while (!card.partitions.empty() && card.partitions.front().record_count <= card.records.size()) {
    const auto [id, record_count] = card.partitions.front();
    const auto end = card.records.begin() + record_count;
    if (id < partition_count_ && missing_partitions_.has_partition(id)) {
      missing_partitions_.remove_partition(id);
      --missing_count_;
      records_.insert(records_.end(), card.records.begin(), end);
      progress_timer_.record_progress();
    }
    card.records.erase(card.records.begin(), end);
    card.partitions.pop_front();
  }
}

TimePoint AddressScan::send_requests(TimePoint now) {
  if (is_finished()) {
    return TimePoint::max();
  }
  if (progress_timer_.has_expired(now, kScanProgressTimeout)) {
    PartitionId id = 0;
    while (!missing_partitions_.has_partition(id)) {
      ++id;
    }
    throw_unreadable_partition(id);
  }
  TimePoint deadline = TimePoint::max();
  for (auto& [card_id, card] : cards_) {
    if (now >= card.next_send_time) {
      card.request_id = card.request_id != 0 ? card.request_id : ++last_request_id_;
      request_.request_id = card.request_id;
      const bool is_sent =
          send_addresses(card_id, card) &&
          get_sink().send_message(
              card_id, Channel::kData,
              {to_bytes(request_), std::as_bytes(missing_partitions_.get_words())});
      card.next_send_time = now + (is_sent ? kRepetitionInterval : kSendRetryInterval);
    }
    deadline = std::min(deadline, card.next_send_time);
  }
  return deadline;
}

/// Returns false if some remain unsent.
bool AddressScan::send_addresses(NodeId card_id, Card& card) {
  while (card.sent_prefix_count < prefixes_.size()) {
    const auto unsent = std::span(prefixes_).subspan(card.sent_prefix_count);
    const auto prefixes = unsent.first(std::min(unsent.size(), kChunkPrefixCount));
    const AddressChunk chunk{.scan_id = request_.scan_id,
                             .first_index = static_cast<std::uint32_t>(card.sent_prefix_count),
                             .total_count = static_cast<std::uint32_t>(prefixes_.size())};
    if (!get_sink().send_message(card_id, Channel::kData,
                                 {to_bytes(chunk), std::as_bytes(prefixes)})) {
      return false;
    }
    card.sent_prefix_count += prefixes.size();
  }
  return true;
}

}  // namespace flowring
