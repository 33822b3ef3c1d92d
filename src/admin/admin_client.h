#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "transport/key_file.h"

namespace flowring {

/// Returns "192.0.2.1:80" or "[2001:db8::1]:80".
std::string format_endpoint(const std::string& ip_address, std::uint16_t port);

/// Returns the base URL of a controller's admin API for browsers and scripts.
std::string format_admin_url(const NodeAddress& controller);

/// Call before an HTTP request, because the library writes without MSG_NOSIGNAL. This affects only
/// the calling thread.
void block_pipe_signal();

/// Calls the admin API. A command takes effect at most once per call, to however many controllers
/// it is sent. Not thread-safe. Methods throw HttpError.
class AdminClient {
 public:
  static constexpr std::chrono::seconds kQueryTimeout{5};

  /// The client trusts only the certificate authorities that follow from the file `key_path`,
  /// which it rereads for each request. Throws as load_key_ring().
  AdminClient(std::vector<NodeAddress> controllers, const std::filesystem::path& key_path);

  const std::vector<NodeAddress>& get_controllers() const { return controllers_; }

  // These find the leading controller, and repeat the request if the leader changes. A long wait is
  // explained on standard error.
  nlohmann::json get(const std::string& path);
  nlohmann::json post(const std::string& path, const nlohmann::json& body);
  nlohmann::json post_text(const std::string& path, const std::string& body);

  /// Passes the result of a linearizable GET to `consume`. If that request fails, passes any
  /// controller's unconfirmed value instead, and then throws.
  void read_with_stale_fallback(const std::string& path,
                                const std::function<void(const nlohmann::json&)>& consume);

  /// Asks any controller. The reply stays small in a large cluster, so it suits polling.
  nlohmann::json list_host_members(const std::string& host);
  /// Tries each controller once, leading or not. A request with a `body` is a POST.
  nlohmann::json call_any_controller(const std::string& path,
                                     const std::optional<std::string>& body = std::nullopt,
                                     std::chrono::seconds timeout = kQueryTimeout);
  /// Calls all controllers at once, and returns the replies that arrive within a few seconds.
  /// Throws if there is none.
  std::vector<nlohmann::json> post_to_all_controllers(const std::string& path,
                                                      const nlohmann::json& body) const;

  /// Prints what a command that began at `start_time` waits for, if that has changed. Asks the
  /// controller that was called last, at most every few seconds.
  void report_wait(TimePoint start_time);

 private:
  /// Polls `should_abort`, if given, while it waits for the response.
  nlohmann::json call_controller(const NodeAddress& controller, const std::string& path,
                                 const std::optional<std::string>& body,
                                 std::chrono::seconds timeout,
                                 const std::function<bool()>& should_abort = {}) const;
  /// As call_controller(), but sends a POST with `fencing_token`, which it first obtains if that is
  /// empty or stale. All attempts of one command share the variable.
  nlohmann::json call_with_fencing_token(const NodeAddress& controller, const std::string& path,
                                         const std::optional<std::string>& body,
                                         std::chrono::seconds timeout, std::string& fencing_token,
                                         const std::function<bool()>& should_abort = {}) const;
  nlohmann::json call_leader(const std::string& path, const std::optional<std::string>& body,
                             std::chrono::seconds timeout);
  /// Returns whether a controller leads. Makes it, or else one that answers, the preferred one.
  bool find_leader();
  bool has_other_leader(std::size_t index);

  std::vector<NodeAddress> controllers_;
  std::size_t preferred_index_ = 0;
  /// From the last controller that find_leader() reached.
  std::string store_problem_;
  std::string wait_reason_;
  std::string reported_wait_reason_;
  TimePoint wait_report_time_;
  std::filesystem::path key_path_;
  KeyRing initial_ring_;
};

}  // namespace flowring
