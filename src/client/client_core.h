#pragma once

#include <array>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fifo.h"
#include "client/card_directory.h"
#include "client/embedded_card.h"
#include "client/fragment_tracker.h"
#include "client/packet_batch.h"
#include "flowring/descriptor.h"
#include "flowring/packet_result.h"
#include "packet/packet_parser.h"
#include "steering/polling_interval.h"
#include "wire/state_machine.h"

namespace flowring {

struct ClientCoreConfig {
  /// Addresses of interface cards. One that answers is enough.
  std::vector<NodeAddress> seed_addresses;
  std::size_t max_pending_packet_count = std::size_t{1} << 20U;
  /// While this host has available interface cards, the others serve only as substitutes.
  std::string preferred_host{};
  /// If set, the client steers its own packets whenever it can.
  std::optional<EmbeddedCardConfig> embedded_card{};
  /// See FragmentTracker. It also seeds the PacketNumbers, so each client needs its own.
  std::uint64_t nonce_seed = 0;
  ClientIdentity identity{};
};

/// The I/O-free part of Client, which documents the methods that they share.
class ClientCore final : public StateMachine,
                         private CardDirectory::Listener,
                         private FragmentTracker::Listener {
 public:
  /// An `ingress_index` is first reduced modulo this number.
  static constexpr std::size_t kMaxIngressCount = 1024;

  ClientCore(const ClientCoreConfig& config, MessageSink& sink);

  /// Returns whether an interface card has ever answered. Until then submit() takes nothing.
  bool is_connected() const { return directory_.has_view(); }
  /// Returns whether every available interface card has answered.
  bool is_fully_connected() const { return !directory_.has_missing_card(); }
  bool has_usable_card() const { return directory_.has_usable_card(); }
  ProtocolVersion get_refused_version() const { return directory_.get_refused_version(); }
  void set_seed_addresses(const std::vector<NodeAddress>& addresses) {
    directory_.set_seed_addresses(addresses);
  }
  bool is_steering() const { return is_steering_; }
  bool is_pickup_enabled() const { return directory_.get_view().is_pickup_enabled; }
  std::size_t get_ingress_count() const { return directory_.get_ingress_count(); }
  std::size_t get_pending_count() const { return pending_count_; }
  std::size_t get_result_count() const { return result_count_; }
  /// Returns how many descriptors were sent again because an interface card failed.
  std::uint64_t get_resent_count() const { return resent_count_; }
  std::uint64_t get_malformed_count() const { return malformed_count_; }

  /// See CardDirectory. The packets of a path stay queued until their card has its id.
  std::uint16_t add_device_path(const DevicePath& path) { return directory_.add_device_path(path); }
  DevicePathStatus get_device_path_status(std::size_t path_index) const {
    return directory_.get_device_path_status(path_index);
  }
  void select_device_path(std::size_t path_index);
  void enable_replies() { sends_replies_ = true; }

  /// Submitted packets are sent by the next process_timeouts().
  template <typename Address>
  std::size_t submit(std::size_t ingress_index, std::span<const Descriptor<Address>> descriptors,
                     std::uint64_t first_packet_id, TimePoint now);
  bool submit(std::size_t ingress_index, const ParsedPacket& packet, std::uint64_t packet_id,
              TimePoint now) {
    if (!has_room()) {
      return false;
    }
    submit_packet(ingress_index, packet, packet_id, now);
    return true;
  }
  /// These two refuse nothing. submit_batch() takes 1 to 64 descriptors.
  void submit_packet(std::size_t ingress_index, const ParsedPacket& packet, std::uint64_t packet_id,
                     TimePoint now);
  template <typename Address>
  void submit_batch(std::size_t ingress_index, std::span<const Descriptor<Address>> descriptors,
                    PacketIds ids, TimePoint now);
  /// Returns how many further packets the caller may pass to those.
  std::size_t get_free_count() const;

  /// The application should keep polling until this time, which is at most a suspicion timeout
  /// away. See CardSession::awaits_clock_reading() and EmbeddedCard::get_min_poll_end_time().
  TimePoint get_min_poll_end_time() const {
    return std::max(
        probed_cards_.empty() ? TimePoint::min() : probe_end_time_,
        embedded_card_ != nullptr ? embedded_card_->get_min_poll_end_time() : TimePoint::min());
  }

  /// Returns whether a peer event has arrived since the last call. Its duty cycle has read no
  /// message, so the poll needs another: the events of a discovery can precede every poll.
  bool consume_peer_event() { return std::exchange(has_peer_event_, false); }

  const FragmentTracker& get_fragment_tracker() const { return fragments_; }
  bool has_queued_packets() const { return !active_indexes_.empty() || !routed_batches_.empty(); }
  /// The part of process_timeouts() that sends submitted packets.
  void send_queued_packets(TimePoint now);

  /// Moves finished results to the start of `results` and returns their count.
  std::size_t take_results(std::span<PacketResult> results);
  std::size_t take_result_groups(std::span<ResultGroup> groups);

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;

 private:
  static constexpr std::uint32_t kNoBatch = UINT32_MAX;
  /// Bounds the memory of batches that hold few packets each. One burst of fragments can exceed it.
  static constexpr std::size_t kMaxBatchCount = std::size_t{1} << 18U;

  /// An ordered stream of batches. It moves to another card only when none of its packets can be
  /// overtaken: when the previous card has answered them, or they are queued again.
  struct Ingress {
    bool can_send_to(const IngressSession* route) const {
      return route == session || session == nullptr || sent_batch_count == 0;
    }

    Fifo<std::uint32_t> queued_batches;
    /// By address family: the queued batch that takes further packets.
    std::array<std::uint32_t, 2> open_batches{kNoBatch, kNoBatch};
    /// The session that was last sent a batch; nullptr if the next batch may go to any.
    const IngressSession* session = nullptr;
    std::size_t sent_batch_count = 0;
    std::uint64_t numbered_batch_count = 0;
    bool is_active = false;
  };

  /// What the packets of a batch share, besides their address family.
  struct BatchAttributes {
    std::size_t ingress_index;
    std::uint16_t device_path_index;
    /// See PacketBatch::submission_time.
    TimePoint submission_time;
  };

  struct MultiStepPacket {
    AnyPacketSteps steps;
    std::uint64_t packet_id;
    BatchAttributes attributes;
    /// `packet_id` is a request id of `fragments_`.
    bool is_fragment_request = false;
  };

  // client_core.cpp: submission and verdicts.
  bool has_room() const { return get_free_count() != 0; }
  template <typename Address>
  void submit_steps(std::size_t ingress_index, const PacketSteps<Address>& steps,
                    std::uint64_t packet_id);
  template <typename Address>
  void submit_descriptors(std::size_t ingress_index,
                          std::span<const Descriptor<Address>> descriptors, PacketIds ids,
                          bool can_route);
  void append_step(std::uint64_t step_key, const MultiStepPacket& packet);
  void submit_fragment_request(const FragmentTracker::Origin& origin, const AnyPacketSteps& steps,
                               std::uint64_t request_id) override;
  void add_fragment_result(std::uint64_t packet_id, Verdict verdict) override;
  template <typename Address>
  std::size_t append_descriptors(BatchAttributes attributes,
                                 std::span<const Descriptor<Address>> descriptors, PacketIds ids,
                                 bool is_step);
  template <typename Address>
  std::size_t route_descriptors(std::size_t ingress_index,
                                std::span<const Descriptor<Address>> descriptors, PacketIds ids);
  Ingress& find_or_add_ingress(std::size_t ingress_index);
  std::uint32_t allocate_batch(BatchAttributes attributes, bool is_ipv6, bool has_storage);
  std::uint32_t open_batch(BatchAttributes attributes, bool is_ipv6);
  void enqueue_batch(std::uint32_t batch_index);
  IngressSession* get_route(std::size_t ingress_index) const;
  void record_routed_attempts(TimePoint now);
  void send_queued_batches(TimePoint now);
  bool send_batches(std::size_t ingress_index, TimePoint now);
  bool handle_message(const InboundMessage& message, TimePoint now);
  void apply_verdicts(IngressSession& session, std::span<const VerdictGroup> groups);
  void apply_embedded_verdicts();
  TimePoint run_embedded_card(TimePoint now);
  void add_results(std::uint32_t batch_index, std::uint64_t packet_mask, Verdict verdict);
  void add_result_group(const ResultGroup& group) {
    results_.push_back(group);
    result_count_ += std::popcount(group.packet_mask);
  }

  // client_core_steps.cpp: packets that take several steps.
  void start_steps(const MultiStepPacket& packet);
  void finish_steps(std::uint64_t step_key, Verdict verdict);
  /// Must follow add_results() before the next submit().
  void advance_steps();

  // client_core_failover.cpp: failed, late and leaving interface cards.
  void handle_session_loss(const IngressSession& session) override;
  bool has_ordered_packets(const IngressSession& session) override;
  void handle_fence(const SessionFence& fence, TimePoint now) override;
  void select_steering(TimePoint now);
  void abandon_embedded_card(TimePoint now);
  void resend_batch(std::uint32_t batch_index);
  void update_probed_cards(const CardSession& session, TimePoint now);
  void requeue_rejected_batches(CardSession& session, std::uint32_t first_sequence);
  void requeue_batch(std::uint32_t batch_index);
  void restore_queue_order();
  void process_tick(TimePoint now);
  void expire_queued_batches(Ingress& ingress);
  void release_ingresses();

  MessageSink& sink_;
  std::uint64_t nonce_seed_;
  std::size_t max_pending_count_;
  std::size_t pending_count_ = 0;
  std::uint16_t selected_path_index_ = 0;
  BatchPool<PacketBatch> pool_;
  CardDirectory directory_;
  std::optional<EmbeddedCardConfig> embedded_config_;
  /// Created once a standalone card has named the controllers.
  std::unique_ptr<EmbeddedCard> embedded_card_;
  std::uint32_t embedded_session_id_ = 0;
  /// `embedded_card_` is the route of every ingress.
  bool is_steering_ = false;
  bool sends_replies_ = false;
  /// The batches that submit() has passed to `embedded_card_` since the last poll.
  std::vector<std::uint32_t> routed_batches_;
  std::vector<Ingress> ingresses_;
  /// The ingresses with queued batches.
  std::vector<std::size_t> active_indexes_;
  Fifo<ResultGroup> results_;
  /// The number of packets in `results_`.
  std::size_t result_count_ = 0;

  boost::unordered_flat_map<std::uint64_t, MultiStepPacket> multi_step_packets_;
  std::uint64_t next_step_key_ = 0;
  /// Of the running submit() or poll.
  TimePoint now_;
  /// Verdicts of steps, by key of `multi_step_packets_`, until advance_steps().
  std::vector<PacketResult> step_results_;
  FragmentTracker fragments_;

  SilenceTimer silence_timer_;
  TimePoint last_tick_time_ = TimePoint::max();
  PollingInterval polling_interval_;
  bool has_peer_event_ = false;
  /// Of the last process_timeouts().
  TimePoint previous_poll_time_;
  /// The cards whose sessions await a reading of their clock, until `probe_end_time_`.
  std::vector<NodeId> probed_cards_;
  TimePoint probe_end_time_;
  /// The polling clock. It omits long gaps between polls, so that no packet expires unsent because
  /// the application was busy.
  Duration polling_time_{};

  std::uint64_t resent_count_ = 0;
  std::uint64_t malformed_count_ = 0;
};

}  // namespace flowring
