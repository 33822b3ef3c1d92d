#pragma once

#include <bit>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/fifo.h"
#include "cluster/reports.h"
#include "interface/fair_share.h"
#include "steering/verdict_counts.h"
#include "steering/verdict_sink.h"

namespace flowring {

/// The interface card's side of the client protocol. Not thread-safe.
class ClientSessions final : public VerdictSink {
 public:
  /// A client that sends nothing for this long loses its session and its link.
  static constexpr Duration kIdleTimeout = std::chrono::minutes(10);

  static constexpr std::size_t kMaxSessionCount = 8192;
  /// Keeps more than kMaxSessionCount live clients from evicting each other continuously.
  static constexpr Duration kMinEvictionIdleTime = std::chrono::seconds(2);

  explicit ClientSessions(MessageSink& sink) : sink_(sink) {}

  /// Sends `view` to every client, unless it is unchanged. A client that does not support its
  /// protocol version loses its link.
  void publish_view(const ClusterView& view, RingVersion ring_version);

  /// Replaces the session of `client`. At kMaxSessionCount, a new client evicts the longest idle
  /// one. If none is idle, it gets no answer. One that does not support the view's protocol version
  /// gets kProtocolRefusal.
  void open_session(NodeId client, std::uint32_t session_id, TimePoint now,
                    const ClientIdentity& identity = {});
  /// Has no effect on a session after `max_session_id`.
  void close_session(NodeId client, std::uint32_t max_session_id = UINT32_MAX);

  /// Gives every present and future session SessionHeader::kClosingFlag.
  void start_closing();

  bool consume_abandonment() override { return std::exchange(has_abandoned_packets_, false); }
  bool is_closed(std::uint32_t session_index) const override {
    return sessions_[session_index].client == kNoNode;
  }
  bool is_within_fair_share(std::uint32_t session_index) const override {
    return fair_share_.is_within_share(session_index);
  }

  /// Returns the session index if the batch is the session's next one and is not late. The caller
  /// must then pass each of its packets to add_verdicts() once.
  std::optional<std::uint32_t> admit_batch(NodeId client, const ClientHeader& header,
                                           TimePoint now);

  void add_verdicts(std::uint32_t session_index, std::uint32_t batch_id, std::uint64_t packet_mask,
                    Verdict verdict, std::uint64_t counted_mask) override {
    Session& session = sessions_[session_index];
    session.verdicts.extend_back(1)->assign_fields(packet_mask, batch_id, verdict);
    session.pending_count -= std::popcount(packet_mask);
    verdict_counts_.count_packets(verdict, counted_mask);
  }

  /// Returns whether a session has pending packets or unsent output.
  bool is_busy() const { return !busy_indexes_.empty(); }
  /// As is_busy(), but ignores `ignored_count` of the pending packets.
  bool is_busy_beyond(std::size_t ignored_count) const;

  /// Handles a SilenceTimer tick: schedules keep-alives, and updates the fair shares.
  void process_tick(TimePoint now);

  /// Sends views, verdicts and keep-alives. What the sink refuses waits for the next call.
  void send_output(TimePoint now);

  void close_idle_sessions(TimePoint now);
  void fill_statistics(CardStatistics& statistics, TimePoint now);

 private:
  struct Session {
    Fifo<VerdictGroup> verdicts;
    /// kNoNode once closed. The index is reused when no packet refers to it.
    NodeId client = kNoNode;
    std::uint32_t session_id = 0;
    std::uint32_t next_batch_sequence = 0;
    /// Admitted packets without a verdict.
    std::size_t pending_count = 0;
    TimePoint last_input_time;
    std::uint32_t silent_tick_count = 0;
    bool needs_view = false;
    bool needs_rejection = false;
    bool is_busy = false;
  };

  void mark_busy(std::uint32_t session_index);
  std::vector<ClientIdentity> list_clients(bool is_detailed) const;
  void disconnect_client(NodeId client);
  bool evict_idle_session(TimePoint now);
  bool send_session_output(Session& session, TimePoint now);
  bool send_message(Session& session, MessageHeader message_header, std::size_t count,
                    ByteSpan payload, TimePoint now);

  MessageSink& sink_;
  std::vector<Session> sessions_;
  std::vector<std::uint32_t> busy_indexes_;
  std::vector<std::uint32_t> free_indexes_;
  boost::unordered_flat_map<NodeId, std::uint32_t> indexes_by_client_;
  std::vector<std::byte> encoded_view_;
  RingVersion view_version_ = 0;
  bool has_abandoned_packets_ = false;
  bool is_closing_ = false;
  TimePoint next_idle_check_time_ = TimePoint::min();
  std::uint64_t late_batch_count_ = 0;
  std::uint64_t ignored_batch_count_ = 0;
  std::uint64_t refused_session_count_ = 0;
  VerdictCounts verdict_counts_;
  FairShare fair_share_;
  /// By session index.
  std::vector<ClientIdentity> identities_;
  ProtocolVersion protocol_version_ = 0;  ///< 0 before the first view.
};

}  // namespace flowring
