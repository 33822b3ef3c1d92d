#pragma once

#include "client/ingress_session.h"
#include "wire/client_messages.h"
#include "wire/peer_clock.h"
#include "wire/peer_liveness.h"
#include "wire/session_fences.h"

namespace flowring {

/// A client's side of its session with one interface card.
class CardSession final : public IngressSession {
 public:
  /// The references must outlive the session. It needs restart() before any other use.
  CardSession(NodeId node_id, MessageSink& sink, const ClusterView& view, SessionFences& fences)
      : node_id_(node_id), sink_(sink), view_(view), fences_(fences) {}

  NodeId get_node_id() const { return node_id_; }
  std::uint32_t get_session_id() const { return state_.session_id; }
  ClusterView::CardStatus get_status() const { return status_; }
  void set_status(ClusterView::CardStatus status) { status_ = status; }

  /// The card has left the client's view, so the session lasts only until it has no batches.
  bool is_retiring() const { return is_retiring_; }
  void set_retiring(bool is_retiring) { is_retiring_ = is_retiring; }

  bool is_open() const { return state_.phase == Phase::kOpen; }
  bool has_exited() const { return state_.phase == Phase::kExited; }
  /// The card owes verdicts and has made no progress for a suspicion timeout and the allowance.
  bool is_overdue() const { return state_.liveness.is_overdue(); }
  /// The card has not answered a new session for a suspicion timeout.
  bool is_unresponsive() const { return !is_open() && state_.opening_liveness.is_overdue(); }
  /// See SessionHeader::kClosingFlag.
  bool is_closing() const { return state_.is_closing; }
  bool is_usable() const { return is_open() && !is_overdue() && !is_closing(); }
  bool has_batches() const { return state_.batch_count != 0; }
  Duration get_silent_time() const { return state_.silent_time; }

  /// Starts over as `session_id`, so that all replies to earlier batches are ignored.
  void restart(std::uint32_t session_id) { state_ = {.session_id = session_id}; }
  void mark_exited() { state_ = {.phase = Phase::kExited}; }

  /// Sends kClientHello if it is due. Returns false if the sink refused it.
  bool send_hello(const ClientIdentity& identity);

  /// Returns the card's id of the client's path `path_index`, or nullopt before its reply.
  std::optional<DevicePathId> find_device_path_id(std::size_t path_index) const {
    return path_index < device_path_ids_.size() ? device_path_ids_[path_index] : std::nullopt;
  }
  void set_device_path_id(std::size_t path_index, DevicePathId id) {
    device_path_ids_.resize(std::max(device_path_ids_.size(), path_index + 1));
    device_path_ids_[path_index] = id;
  }

  /// Sends one message.
  std::size_t send_batches(std::span<const std::uint32_t> batch_indexes,
                           std::span<PacketBatch> batches, Duration polling_time,
                           TimePoint now) override;
  void end_batch() override { --state_.batch_count; }

  /// Applies the header of a message from the card. Returns false if it is of an earlier session.
  /// `polling_gap` is the time since the client's previous poll.
  bool apply_header(const SessionHeader& header, Duration polling_gap, TimePoint now);

  /// A reading of the card's clock is dated by the poll that reads it. After a long gap it can be
  /// too low for any deadline. So if that poll reads a rejection, the session sends one message,
  /// whose answer the client should read promptly.
  bool awaits_clock_reading() const { return state_.probe != Probe::kNone; }

  /// Handles a SilenceTimer tick, which comes `elapsed` after the previous one. `stall_allowance`
  /// lengthens the timeout of is_overdue() and the deadlines of batches. Returns the length of the
  /// card's silence if that has just ended, or else 0.
  Duration process_tick(Duration elapsed, Duration stall_allowance);

 private:
  /// Batches share messages, because a reader of shared memory waits for a cache miss per message.
  static constexpr std::size_t kMaxBatchCount = kMaxMessageSize / kMaxClientBatchSize;

  enum class Phase : std::uint8_t { kNeedsHello, kAwaitsView, kOpen, kExited };
  /// See awaits_clock_reading().
  enum class Probe : std::uint8_t { kNone, kDue, kSent };

  struct State {
    Phase phase = Phase::kNeedsHello;
    Probe probe = Probe::kNone;
    bool is_blocked = false;
    bool is_closing = false;
    std::uint32_t session_id = 0;
    std::uint32_t next_batch_sequence = 0;
    std::uint32_t acknowledged_sequence = 0;
    std::uint32_t batch_count = 0;
    PeerLiveness liveness{};
    PeerLiveness opening_liveness{};
    Duration silent_time{};
    /// Grows with each rejection, so that a slow link still makes progress.
    Duration deadline_extension{};
  };

  NodeId node_id_;
  MessageSink& sink_;
  const ClusterView& view_;
  SessionFences& fences_;
  /// A discovered card is the last resort until a view lists it.
  ClusterView::CardStatus status_ = ClusterView::CardStatus::kSuspected;
  bool is_retiring_ = false;
  State state_;
  PeerClock clock_;
  Duration stall_allowance_{};
  /// Counted in ticks, so without the client's own stalls. It continues after a restart().
  Duration stall_time_{};
  /// By path index.
  std::vector<std::optional<DevicePathId>> device_path_ids_{DevicePathId{0}};
  /// Used only by send_batches(), which would otherwise initialize all of them.
  std::array<ClientHeader, kMaxBatchCount> headers_;
};

}  // namespace flowring
