#pragma once

#include <optional>
#include <vector>

#include "client/card_directory.h"
#include "steering/router_driver.h"
#include "steering/verdict_counts.h"

namespace flowring {

struct EmbeddedCardConfig {
  /// The card sets `card_id`, `role` and `controller_addresses`.
  MemberConfig member;
  HashKey hash_key{};
};

/// An interface card inside a client, which steers only that client's packets. The client treats it
/// as its preferred session, and fails over between it and the standalone cards by rule 15.
/// Not thread-safe. See journal/decisions/embedded-steering.md.
class EmbeddedCard final : public IngressSession,
                           private MemberAgent::Listener,
                           private VerdictSink {
 public:
  enum class Status : std::uint8_t {
    kAvailable,
    /// The application has stopped polling for a while, or the card's log lacks a packet's device
    /// path. New packets prefer a standalone card.
    kDraining,
    /// The cluster suspects the card, or a link has failed while the leader is silent, or the
    /// application keeps polling too rarely for a request to meet its deadline. Pending packets
    /// prefer a standalone card too.
    kSuspected,
    /// Service cards discard its requests.
    kNotMember,
  };

  /// Requires `directory.has_view()`. The references must outlive the card.
  EmbeddedCard(const EmbeddedCardConfig& config, const CardDirectory& directory, MessageSink& sink,
               TimePoint now);

  NodeId get_node_id() const { return agent_->get_config().node_id; }
  Status get_status() const;
  RingVersion get_ring_version() const { return agent_->get_state().get_version(); }
  /// Returns the view if a member or a setting has changed since the previous call.
  std::optional<ClusterView> take_changed_view();
  bool has_batches() const { return batch_count_ != 0; }
  /// A duty cycle reads only a part of a repair's log entries, and the replies of all cards wait
  /// for the rest. An application that polls rarely should then keep polling until the returned
  /// time.
  TimePoint get_min_poll_end_time() const {
    return agent_->has_held_messages() ? catch_up_end_time_ : TimePoint::min();
  }
  bool is_controller_address(const NodeAddress& address) const;

  /// Returns the cluster's id of the client's path, or nullopt while this card's log lacks it.
  std::optional<DevicePathId> find_device_path_id(std::size_t path_index) {
    return device_path_ids_[path_index] ? device_path_ids_[path_index]
                                        : resolve_device_path(path_index);
  }

  /// Routes the packets of `batch` from `descriptors`, without reading its storage. Requires that
  /// its device path has an id.
  template <typename Address>
  void route_batch(std::uint32_t batch_index, PacketBatch& batch,
                   const Descriptor<Address>* descriptors) {
    batch.session = this;
    ++batch_count_;
    const ClientHeader header =
        batch.make_header(batch_index, *device_path_ids_[batch.device_path_index]);
    router_.route_packets(std::span(descriptors, batch.count), 0, header, get_router_time());
  }
  std::size_t send_batches(std::span<const std::uint32_t> batch_indexes,
                           std::span<PacketBatch> batches, Duration polling_time,
                           TimePoint now) override;
  void end_batch() override { --batch_count_; }

  /// The caller applies these groups, and then clears them.
  std::vector<VerdictGroup>& get_verdicts() { return verdicts_; }
  /// Adds the verdicts that wait for the rest of their batch to get_verdicts().
  void flush_all_verdicts() { router_.flush_all_verdicts(get_router_time()); }
  /// Ends every batch, and writes its pending descriptors to its storage in `batches`. Marks
  /// those that may have had an effect as re-sent. Requires that all verdicts are flushed and
  /// applied.
  void withdraw_batches(std::span<PacketBatch> batches);

  /// Passes on a fence of this client.
  void add_fence(SessionFence fence, TimePoint now);

  /// Call before handle_message(), send_requests() and process_timeouts().
  void advance_clock(TimePoint now);
  /// Takes the messages of controllers and service cards.
  void handle_message(const InboundMessage& message, TimePoint now);
  void handle_peer_event(const PeerEvent& event, TimePoint now);
  void send_requests() { router_.send_requests(get_router_time()); }
  /// Requires that a card with the status kNotMember has no batches.
  TimePoint process_timeouts(TimePoint now);

 private:
  void handle_state_change(const StateChange& change, TimePoint now) override;
  void handle_held_message(const InboundMessage& message, TimePoint now) override;
  void handle_link_reset(NodeId peer) override { router_.reset_link(peer); }
  void fill_statistics(CardStatistics& statistics) override;

  void add_verdicts(std::uint32_t session_index, std::uint32_t batch_id, std::uint64_t packet_mask,
                    Verdict verdict, std::uint64_t counted_mask) override;
  bool consume_abandonment() override { return is_withdrawing_; }
  bool is_closed(std::uint32_t /*session_index*/) const override { return is_withdrawing_; }
  bool is_within_fair_share(std::uint32_t /*session_index*/) const override { return false; }

  TimePoint get_router_time() const { return cycle_time_ - router_.get_omitted_time(); }
  std::optional<DevicePathId> resolve_device_path(std::size_t path_index);
  bool has_lost_membership() const;
  void join_again();

  const CardDirectory& directory_;
  MessageSink& sink_;
  /// Never empty. join_again() replaces it in place.
  std::optional<MemberAgent> agent_;
  /// It outlives each membership, so a late reply never matches a later attempt.
  PacketRouter router_;
  RouterDriver driver_{*agent_, router_};
  std::uint64_t cluster_id_;
  /// Of this card's Member; 0 until it has joined.
  RingVersion joined_version_ = 0;
  /// A snapshot has skipped this card's removal and its next admission.
  bool has_missed_removal_ = false;
  bool is_suspected_ = false;
  bool has_view_change_ = false;
  /// By path index.
  std::array<std::optional<DevicePathId>, kMaxDevicePathId + 1> device_path_ids_;
  /// Of a batch that send_batches() could not take, until the log has its path.
  std::optional<std::size_t> missing_path_index_;

  std::size_t batch_count_ = 0;
  std::vector<VerdictGroup> verdicts_;
  bool is_withdrawing_ = false;

  TimePoint cycle_time_;
  /// No packet was pending at `cycle_time_`.
  bool was_idle_ = true;
  /// Long gaps between polls since the application last polled without one until `steady_time_`.
  int long_gap_count_ = 0;
  TimePoint steady_time_;
  TimePoint catch_up_end_time_ = TimePoint::min();

  VerdictCounts verdict_counts_;
  std::uint64_t malformed_message_count_ = 0;
};

}  // namespace flowring
