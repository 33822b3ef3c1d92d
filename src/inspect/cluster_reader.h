#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "cluster/inspection_messages.h"
#include "wire/peer_liveness.h"
#include "wire/state_machine.h"

namespace flowring {

/// Detects a lack of progress. A stall of this process, such as a blocked write, does not count.
class ProgressTimer {
 public:
  void record_progress() { liveness_.record_progress(); }
  bool has_expired(TimePoint now, Duration timeout) {
    if (timer_.consume_tick(now, timeout)) {
      liveness_.record_silent_tick();
    }
    return liveness_.is_overdue();
  }

 private:
  SilenceTimer timer_;
  PeerLiveness liveness_;
};

/// How long a scan waits for any partition that it lacks.
inline constexpr std::chrono::seconds kScanProgressTimeout(30);
/// Throws the std::runtime_error of that timeout.
[[noreturn]] void throw_unreadable_partition(PartitionId id);

/// The base of the state machines that read from service cards. It keeps the list of those cards
/// current by polling an interface card. process_timeouts() throws std::runtime_error if none
/// answers.
class ClusterReader : public StateMachine {
 public:
  /// `sink` must outlive the reader.
  ClusterReader(std::vector<NodeAddress> interface_cards, MessageSink& sink)
      : sink_(sink), interface_cards_(std::move(interface_cards)) {}

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) final;
  void handle_peer_event(const PeerEvent& event, TimePoint now) final;
  TimePoint process_timeouts(TimePoint now) final;

  /// `loader` returns further interface cards, and runs whenever the polled one fails. A reader
  /// that was blocked may have missed every list that named them.
  void set_address_loader(std::function<std::vector<NodeAddress>()> loader) {
    load_addresses_ = std::move(loader);
  }
  /// Returns false while no interface card answers, so that a card could join unnoticed.
  bool has_current_list() const { return has_current_list_; }

 protected:
  using CardIds = std::map<NodeId, CardId>;

  /// Returns the service cards that are not confirmed dead.
  const CardIds& get_cards() const { return cards_; }
  MessageSink& get_sink() const { return sink_; }

  virtual void handle_card_message(NodeId card, MessageType type, ByteReader reader,
                                   TimePoint now) = 0;
  /// Called after get_cards() may have changed.
  virtual void handle_card_change() {}
  /// As process_timeouts(). Called only while get_cards() is not empty.
  virtual TimePoint send_requests(TimePoint now) = 0;

 private:
  void request_card_list(TimePoint now);
  void handle_card_list(ByteReader reader, TimePoint now);
  void apply_next_list();

  MessageSink& sink_;
  std::vector<NodeAddress> interface_cards_;
  /// Of the latest list. They replace `interface_cards_` if those are removed.
  std::vector<NodeAddress> listed_interface_cards_;
  std::function<std::vector<NodeAddress>()> load_addresses_ = [] {
    return std::vector<NodeAddress>();
  };
  /// The discovered interface cards. The first is polled.
  std::deque<NodeId> sources_;
  TimePoint next_rotation_time_ = TimePoint::min();
  std::uint64_t request_id_ = 0;
  bool is_reply_awaited_ = false;
  TimePoint next_request_time_ = TimePoint::min();
  ProgressTimer progress_timer_;

  CardIds cards_;
  std::uint64_t list_version_ = 0;
  bool has_current_list_ = false;
  // The list whose pages are arriving.
  std::map<NodeId, CardAddress> next_cards_;
  std::uint64_t next_list_version_ = 0;
};

}  // namespace flowring
