#include "inspect/cluster_reader.h"

#include <stdexcept>
#include <utility>

#include <fmt/core.h>

namespace flowring {
namespace {

/// Usually shorter than the time between a card's join and its first partition.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kRotationInterval = std::chrono::seconds(5);
constexpr std::chrono::seconds kConnectTimeout(5);
constexpr std::chrono::seconds kReconnectTimeout(30);

}  // namespace

void throw_unreadable_partition(PartitionId id) {
  throw std::runtime_error(
      fmt::format("no card has answered for partition {} in {} s, so the result is incomplete", id,
                  kScanProgressTimeout.count()));
}

void ClusterReader::handle_messages(std::span<const InboundMessage> messages, TimePoint now) {
  for (const InboundMessage& message : messages) {
    const ByteReader reader(message.bytes);
    const auto* header = ByteReader(reader).read_value<MessageHeader>();
    if (header != nullptr && header->type == MessageType::kCardList) {
      handle_card_list(reader, now);
    } else if (header != nullptr) {
      handle_card_message(message.sender, header->type, reader, now);
    }
  }
}

void ClusterReader::handle_peer_event(const PeerEvent& event, TimePoint now) {
  const bool is_source = std::count(sources_.begin(), sources_.end(), event.peer) != 0;
  if (sources_.empty() ||
      (event.peer == sources_.front() && event.kind != PeerEvent::Kind::kDiscovered)) {
    next_request_time_ = now;
  }
  if (event.kind == PeerEvent::Kind::kExited) {
    std::erase(sources_, event.peer);
  } else if (event.kind == PeerEvent::Kind::kDiscovered && !is_source) {
    sources_.push_back(event.peer);
  }
}

TimePoint ClusterReader::process_timeouts(TimePoint now) {
  const std::chrono::seconds timeout = list_version_ == 0 ? kConnectTimeout : kReconnectTimeout;
  if (progress_timer_.has_expired(now, timeout)) {
    throw std::runtime_error(fmt::format(
        "none of {} interface cards named a service card within {} s: the cluster is not running "
        "or not reachable, or has another key",
        interface_cards_.size(), timeout.count()));
  }
  if (now >= next_request_time_) {
    request_card_list(now);
  }
  return cards_.empty() ? next_request_time_ : std::min(next_request_time_, send_requests(now));
}

void ClusterReader::request_card_list(TimePoint now) {
  next_request_time_ = now + kRetryInterval;
  const bool has_timed_out = std::exchange(is_reply_awaited_, false);
  if (has_timed_out || sources_.empty()) {
    for (const auto& addresses : {interface_cards_, listed_interface_cards_, load_addresses_()}) {
      for (const NodeAddress& address : addresses) {
        sink_.discover_peer(address);
      }
    }
    has_current_list_ = false;
  }
  if (sources_.empty()) {
    return;
  }
  // Even a card that answers is replaced, because it may be cut off from the log.
  if (has_timed_out || now >= next_rotation_time_) {
    next_rotation_time_ = now + kRotationInterval;
    std::rotate(sources_.begin(), sources_.begin() + 1, sources_.end());
  }
  const bool is_first_page = next_cards_.empty();
  const CardListHeader request{{.type = MessageType::kCardListRequest},
                               is_first_page ? list_version_ : 0,
                               is_first_page ? kNoNode : next_cards_.rbegin()->first,
                               request_id_};
  sink_.send_message(sources_.front(), Channel::kControl, {to_bytes(request)});
  is_reply_awaited_ = true;
}

void ClusterReader::handle_card_list(ByteReader reader, TimePoint now) {
  const auto* reply = reader.read_value<CardListHeader>();
  if (reply == nullptr || reply->request_id != request_id_ ||
      reply->list_version < std::max<std::uint64_t>(next_list_version_, 1)) {
    return;
  }
  if (!get_supported_protocols().contains(reply->protocol_version)) {
    throw std::runtime_error(
        format_protocol_mismatch(reply->protocol_version, get_supported_protocols()));
  }
  ++request_id_;
  is_reply_awaited_ = false;
  const bool is_last_page = reply->previous_node_id == kNoNode;
  next_request_time_ = is_last_page ? now + kPollInterval : now;
  if (next_cards_.empty()) {
    next_list_version_ = reply->list_version;
  }
  while (const auto* card = reader.read_value<CardAddress>()) {
    next_cards_[card->node_id] = *card;
  }
  has_current_list_ = has_current_list_ || is_last_page;
  if (is_last_page && next_list_version_ != list_version_) {
    apply_next_list();
  }
  if (!cards_.empty()) {
    progress_timer_.record_progress();
  }
}

void ClusterReader::apply_next_list() {
  const CardIds old_cards = std::exchange(cards_, {});
  const std::vector<NodeAddress> old_addresses = std::exchange(listed_interface_cards_, {});
  for (const auto& [node_id, card] : std::exchange(next_cards_, {})) {
    const NodeAddress address{card.host.to_string(), card.ip_address.to_string(), card.port};
    if (card.is_interface_card != 0) {
      listed_interface_cards_.push_back(address);
      if (std::ranges::count(old_addresses, address) == 0) {
        sink_.discover_peer(address);
      }
      continue;
    }
    cards_[node_id] = card.card_id;
    if (!old_cards.contains(node_id)) {
      sink_.add_peer(node_id, address);
    }
  }
  for (const auto& [node_id, card_id] : old_cards) {
    if (!cards_.contains(node_id)) {
      sink_.remove_peer(node_id);
    }
  }
  list_version_ = next_list_version_;
  handle_card_change();
}

}  // namespace flowring
