#include "simulation/checks/transit_monitor.h"

#include <algorithm>

#include "base/check.h"

namespace flowring::simulation {
namespace {

std::size_t get_item_size(const ItemHeader& item) {
  if (item.is_entry()) {
    return get_entry_size(item.flags);
  }
  if (item.type == ItemType::kBackfillResults) {
    return sizeof item + item.argument * sizeof(LoggedResult);
  }
  return sizeof item + (item.is_flow_log() ? item.argument : 0);
}

}  // namespace

void TransitMonitor::observe_attempt(NodeId sender, NodeId receiver,
                                     std::initializer_list<ByteSpan> parts, bool is_sent,
                                     TimePoint now) {
  const auto* header = ByteReader(*parts.begin()).read_value<StreamHeader>();
  const bool has_items = header != nullptr && header->header.type == MessageType::kStreamData;
  if (flows_.empty()) {
    return;
  }
  StreamState& stream = streams_[{sender, receiver}];
  if (stream.unblocked_at && *stream.unblocked_at < now) {
    stream.blocked_since.reset();
  }
  stream.unblocked_at = is_sent ? std::optional(now) : std::nullopt;
  if (!is_sent && !stream.blocked_since) {
    stream.blocked_since = now;
  }
  if (!has_items) {
    return;
  }

  // A card acknowledges an item in the duty cycle in which it applies it.
  auto& received = streams_[{receiver, sender}].unacknowledged_entries;
  while (!received.empty() && received.front().write_number <= header->acknowledged_write_number) {
    const SentEntry& entry = received.front();
    std::vector<Transit>& transits = entry.flow->transits;
    transits.insert(std::ranges::upper_bound(transits, entry.send_time, {}, &Transit::start_time),
                    {receiver, sender, entry.send_time, now});
    received.pop_front();
  }

  FLOWRING_CHECK(parts.size() == 2);
  const ByteSpan items = parts.begin()[1];
  std::uint64_t& offset = stream.observed_byte_count;
  const std::uint64_t end_offset = header->byte_offset + items.size();
  // An attempt has all items that its message holds so far, so a longer one has newer items.
  if (header->byte_offset < offset && offset < end_offset) {
    stream.min_enqueue_time = stream.last_attempt_time;
  }
  if (offset <= end_offset) {
    stream.last_attempt_time = now;
  }
  const TimePoint start_time =
      std::max(stream.blocked_since.value_or(now), stream.min_enqueue_time);
  offset = std::max(offset, header->byte_offset);
  while (offset < end_offset) {
    ByteReader reader(items.subspan(offset - header->byte_offset));
    const ItemHeader& item = *ByteReader(reader).read_value<ItemHeader>();
    offset += get_item_size(item);
    const auto found =
        item.is_entry() ? flows_.find(reader.read_value<EntryItem>()->id.words) : flows_.end();
    if (found != flows_.end()) {
      stream.unacknowledged_entries.push_back(
          {found->second, header->last_write_number, start_time});
    }
  }
}

}  // namespace flowring::simulation
