#include "interface/card_list_server.h"

#include "cluster/inspection_messages.h"

namespace flowring {
namespace {

constexpr std::size_t kCardsPerPage = 32;

/// Pages are in node id order, which members that join or leave between two pages do not disturb.
std::vector<CardAddress> list_page(const ClusterState& state, NodeId previous_node_id) {
  std::vector<std::pair<NodeId, const Member*>> members;
  for (const Member& member : state.get_members()) {
    if ((member.role == MemberRole::kServiceCard || member.role == MemberRole::kInterfaceCard) &&
        !member.is_embedded() && member.state != MemberState::kDead &&
        member.node_id > previous_node_id) {
      members.emplace_back(member.node_id, &member);
    }
  }
  const auto page_end = members.begin() + std::ptrdiff_t(std::min(members.size(), kCardsPerPage));
  std::partial_sort(members.begin(), page_end, members.end());
  std::vector<CardAddress> cards;
  for (const auto& [node_id, member] : std::span(members.begin(), page_end)) {
    cards.push_back({node_id, member->card_id, member->address.port,
                     static_cast<std::uint16_t>(member->role == MemberRole::kInterfaceCard),
                     decltype(CardAddress::host)(member->address.host),
                     decltype(CardAddress::ip_address)(member->address.ip_address)});
  }
  return cards;
}

}  // namespace

bool CardListServer::handle_request(const InboundMessage& message, TimePoint now) {
  const auto* request = ByteReader(message.bytes).read_value<CardListHeader>();
  if (request == nullptr || state_.find_member(message.sender) != nullptr) {
    return false;
  }
  last_request_times_[message.sender] = now;
  remove_silent_readers(now);

  std::vector<CardAddress> cards;
  if (request->list_version != state_.get_version()) {
    cards = list_page(state_, request->previous_node_id);
  }
  const CardListHeader reply{{.type = MessageType::kCardList},
                             state_.get_version(),
                             cards.size() == kCardsPerPage ? cards.back().node_id : kNoNode,
                             request->request_id,
                             state_.get_protocol_version()};
  sink_.send_message(message.sender, Channel::kControl,
                     {to_bytes(reply), std::as_bytes(std::span(cards))});
  return true;
}

void CardListServer::remove_silent_readers(TimePoint now) {
  std::erase_if(last_request_times_, [&](const auto& reader) {
    const bool is_silent = now - reader.second > kReaderTimeout;
    if (is_silent) {
      sink_.remove_peer(reader.first);
    }
    return is_silent;
  });
}

}  // namespace flowring
