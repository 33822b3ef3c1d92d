#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "client/client_config.h"
#include "flowring/client.h"
#include "transport/key_file.h"

namespace flowring::bridge {

/// A Client that notices an outage of the cluster, also without traffic, and is replaced when the
/// cluster's addresses or key change. Only get_outage_reason() is thread-safe.
class ClusterConnection {
 public:
  /// The first packet id of the lookups that test an otherwise silent cluster.
  static constexpr std::uint64_t kProbeId = std::uint64_t{1} << 63U;

  /// `configure_client` prepares each new Client. Throws as it and the constructor of Client do.
  ClusterConnection(std::filesystem::path directory, const ClientOptions& options,
                    Steering steering, std::function<void(Client&)> configure_client);

  Client& get_client() { return client_; }

  /// Returns true if only a service card can have given this result. The client itself drops some
  /// fragments, and an interface card refuses the packets of a silent service card as overload.
  static bool is_service_card_answer(const ResultGroup& group) {
    const Action action = get_action(group.verdict);
    return action == Action::kAccept ||
           (action == Action::kDrop && group.first_packet_id >= kProbeId);
  }

  /// Takes every result.
  void record_result(const ResultGroup& group) { has_answer_ |= is_service_card_answer(group); }

  /// Call after each poll. Returns true if the caller should collect all pending results and then
  /// call replace_client().
  bool check_cluster(TimePoint now) { return now >= next_check_time_ && run_check(now); }

  /// Blocks for up to a few seconds. Keeps the client if the new one fails.
  void replace_client();

  /// Returns an empty string while the cluster answers.
  std::string get_outage_reason() const;

 private:
  /// What a Client reads from the cluster directory.
  using Credentials = std::pair<ClientConfig, ClusterKey>;

  Credentials load_credentials() const;
  bool run_check(TimePoint now);
  void set_outage_reason(std::string reason);

  std::filesystem::path directory_;
  ClientOptions options_;
  Steering steering_;
  std::function<void(Client&)> configure_client_;
  Credentials credentials_;
  Client client_;
  /// Since the previous check.
  bool has_answer_ = true;
  /// Consecutive checks without an answer. A stall of this process counts as one.
  std::int64_t silent_check_count_ = 0;
  std::uint16_t probe_port_ = 0;
  TimePoint next_check_time_;
  mutable std::mutex mutex_;
  std::string outage_reason_;
};

}  // namespace flowring::bridge
