#include "client/embedded_card.h"

#include <algorithm>
#include <utility>

#include "steering/cluster_view.h"

namespace flowring {
namespace {

/// Of `max_hold`. With shorter gaps, the polls read a repair's entries before any packet expires.
constexpr int kRarePollDivisor = 64;

MemberConfig complete_config(MemberConfig config, const ClusterView& view) {
  config.card_id = kFirstEmbeddedCardId;
  config.role = MemberRole::kInterfaceCard;
  config.controller_addresses = view.controller_addresses;
  return config;
}

}  // namespace

EmbeddedCard::EmbeddedCard(const EmbeddedCardConfig& config, const CardDirectory& directory,
                           MessageSink& sink, TimePoint now)
    : directory_(directory),
      sink_(sink),
      agent_(std::in_place, complete_config(config.member, directory.get_view()), sink,
             static_cast<MemberAgent::Listener&>(*this)),
      router_(config.hash_key, PacketRouter::kDefaultMaxPendingCount, sink, *this),
      cluster_id_(directory.get_view().cluster_id),
      cycle_time_(now) {}

EmbeddedCard::Status EmbeddedCard::get_status() const {
  if (!agent_->is_joined() || has_lost_membership()) {
    return Status::kNotMember;
  }
  if (is_suspected_ || driver_.has_unreported_failure() || long_gap_count_ > 1) {
    return Status::kSuspected;
  }
  return long_gap_count_ == 0 && !missing_path_index_ ? Status::kAvailable : Status::kDraining;
}

bool EmbeddedCard::has_lost_membership() const {
  return agent_->is_removed() || has_missed_removal_ ||
         cluster_id_ != directory_.get_view().cluster_id;
}

std::optional<ClusterView> EmbeddedCard::take_changed_view() {
  if (!std::exchange(has_view_change_, false) || has_lost_membership()) [[likely]] {
    return std::nullopt;
  }
  return make_cluster_view(*agent_);
}

bool EmbeddedCard::is_controller_address(const NodeAddress& address) const {
  return std::ranges::count(agent_->get_config().controller_addresses, address) != 0;
}

std::optional<DevicePathId> EmbeddedCard::resolve_device_path(std::size_t path_index) {
  device_path_ids_[path_index] =
      agent_->get_state().find_device_path_id(directory_.get_device_path(path_index));
  return device_path_ids_[path_index];
}

std::size_t EmbeddedCard::send_batches(std::span<const std::uint32_t> batch_indexes,
                                       std::span<PacketBatch> batches, Duration /*polling_time*/,
                                       TimePoint /*now*/) {
  PacketBatch& batch = batches[batch_indexes.front()];
  if (!find_device_path_id(batch.device_path_index)) {
    missing_path_index_ = batch.device_path_index;
    return 0;
  }
  const void* descriptors = batch.storage.get();
  if (batch.is_ipv6()) {
    route_batch(batch_indexes.front(), batch, static_cast<const Ipv6Descriptor*>(descriptors));
  } else {
    route_batch(batch_indexes.front(), batch, static_cast<const Ipv4Descriptor*>(descriptors));
  }
  return 1;
}

void EmbeddedCard::add_verdicts(std::uint32_t /*session_index*/, std::uint32_t batch_id,
                                std::uint64_t packet_mask, Verdict verdict,
                                std::uint64_t counted_mask) {
  verdicts_.emplace_back().assign_fields(packet_mask, batch_id, verdict);
  if (!is_withdrawing_) [[likely]] {
    verdict_counts_.count_packets(verdict, counted_mask);
  }
}

void EmbeddedCard::withdraw_batches(std::span<PacketBatch> batches) {
  router_.restore_descriptors([&](std::uint32_t batch_index, std::uint32_t offset) {
    return batches[batch_index].get_packet_bytes(offset);
  });
  is_withdrawing_ = true;
  router_.expire_packets(get_router_time());
  flush_all_verdicts();
  for (const VerdictGroup& group : verdicts_) {
    if (get_action(group.verdict) != Action::kRefused) {  // Rule 14.
      batches[group.batch_id].mark_resent(group.packet_mask);
    }
  }
  verdicts_.clear();
  is_withdrawing_ = false;
  batch_count_ = 0;
}

void EmbeddedCard::add_fence(SessionFence fence, TimePoint now) {
  fence.client = get_node_id();
  router_.add_fence(fence, now);
}

void EmbeddedCard::advance_clock(TimePoint now) {
  const Settings& settings = agent_->get_state().get_settings();
  const Duration gap = now - std::exchange(cycle_time_, now);
  // The packets of submit() have the arrival time of the previous cycle.
  router_.omit_time(std::exchange(was_idle_, false)
                        ? gap
                        : std::max(gap - settings.suspicion_timeout, Duration::zero()));
  if (gap > settings.max_hold / kRarePollDivisor) [[unlikely]] {
    catch_up_end_time_ = now + std::min<Duration>(gap / 4, settings.suspicion_timeout);
  }
  // A clock reading of a service card would be too old, or a key remainder too late.
  if (gap > settings.max_hold / 2) [[unlikely]] {
    ++long_gap_count_;
    steady_time_ = now + settings.suspicion_timeout;
  } else if (now >= steady_time_) {
    long_gap_count_ = 0;
  }
}

void EmbeddedCard::handle_message(const InboundMessage& message, TimePoint now) {
  if (driver_.admit_message(message, now)) [[likely]] {
    handle_held_message(message, now);
  }
}

void EmbeddedCard::handle_held_message(const InboundMessage& message, TimePoint now) {
  malformed_message_count_ += driver_.handle_service_message(message, now) ? 0 : 1;
}

void EmbeddedCard::handle_peer_event(const PeerEvent& event, TimePoint now) {
  driver_.handle_peer_event(event, now);
}

void EmbeddedCard::handle_state_change(const StateChange& change, TimePoint /*now*/) {
  driver_.handle_state_change(change);
  has_view_change_ |= change.has_member_change || change.has_settings_change;
  if (const Member* self = agent_->get_state().find_member(get_node_id())) {
    has_missed_removal_ |= joined_version_ != 0 && joined_version_ != self->joined_version;
    joined_version_ = self->joined_version;
    is_suspected_ = self->is_suspected;
  }
}

TimePoint EmbeddedCard::process_timeouts(TimePoint now) {
  if (has_lost_membership() ||
      (!agent_->is_joined() && agent_->get_config().controller_addresses !=
                                   directory_.get_view().controller_addresses)) [[unlikely]] {
    join_again();
  }
  if (missing_path_index_ && find_device_path_id(*missing_path_index_)) [[unlikely]] {
    missing_path_index_.reset();
  }
  driver_.monitor_links(now);
  const TimePoint next_time = agent_->process_timeouts(now);
  const TimePoint output_time = has_batches() ? driver_.flush_output(now) : TimePoint::max();
  was_idle_ = router_.get_pending_count() == 0;
  return std::min(next_time, output_time);
}

void EmbeddedCard::join_again() {
  // Service cards have discarded batches, whose replies the links would await for ever.
  for (const Member& member : agent_->get_state().get_members()) {
    if (member.role == MemberRole::kServiceCard) {
      sink_.remove_peer(member.node_id);
      router_.reset_link(member.node_id);
    }
  }
  agent_.emplace(complete_config(agent_->get_config(), directory_.get_view()), sink_,
                 static_cast<MemberAgent::Listener&>(*this));
  cluster_id_ = directory_.get_view().cluster_id;
  joined_version_ = 0;
  has_missed_removal_ = has_view_change_ = false;
  device_path_ids_ = {};
}

void EmbeddedCard::fill_statistics(CardStatistics& statistics) {
  verdict_counts_.fill_statistics(statistics, cycle_time_);
  router_.fill_statistics(statistics);
  statistics.counters["malformed_data_messages"] = malformed_message_count_;
}

}  // namespace flowring
