#include "admin/admin_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include <csignal>
#include <future>
#include <thread>

#include "admin/certificates.h"
#include "admin/http_error.h"

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr auto kProbeTimeout = 1s;
constexpr auto kCommandTimeout = 600s;
/// How long a request is repeated while no controller leads.
constexpr auto kElectionTimeout = 10s;
constexpr auto kRetryInterval = 50ms;
constexpr auto kWaitReportInterval = 5s;

[[noreturn]] void throw_connection_error(const std::string& url, httplib::Error error) {
  if (error == httplib::Error::SSLServerVerification) {
    throw HttpError(kHttpUnauthorized,
                    fmt::format("the certificate of {} does not match the cluster key", url));
  }
  throw HttpError(kHttpUnavailable, fmt::format("the controller at {} does not answer ({})", url,
                                                httplib::to_string(error)));
}

void set_trusted_authorities(httplib::SSLClient& client, const KeyRing& ring) {
  X509_STORE* const store = X509_STORE_new();
  if (store == nullptr) throw std::bad_alloc();
  for (const AccessKey& key : ring.list_keys()) {
    X509_STORE_add_cert(store, derive_authority_certificate(key.secret).get());
  }
  client.set_ca_cert_store(store);  // Takes ownership.
  // Without a path, the library adds the system's authorities. No file can exist under this one.
  client.set_ca_cert_path("", "/dev/null");
}

}  // namespace

void block_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::string format_endpoint(const std::string& ip_address, std::uint16_t port) {
  return ip_address.find(':') == std::string::npos ? fmt::format("{}:{}", ip_address, port)
                                                   : fmt::format("[{}]:{}", ip_address, port);
}

std::string format_admin_url(const NodeAddress& controller) {
  return (is_loopback_address(controller.ip_address) ? "http://" : "https://") +
         format_endpoint(controller.ip_address, controller.port);
}

AdminClient::AdminClient(std::vector<NodeAddress> controllers,
                         const std::filesystem::path& key_path)
    : controllers_(std::move(controllers)),
      key_path_(key_path),
      initial_ring_(load_key_ring(key_path)) {}

json AdminClient::get(const std::string& path) {
  return call_leader(path, std::nullopt, kQueryTimeout);
}

json AdminClient::post(const std::string& path, const json& body) {
  return post_text(path, body.dump());
}

json AdminClient::post_text(const std::string& path, const std::string& body) {
  return call_leader(path, body, kCommandTimeout);
}

void AdminClient::read_with_stale_fallback(const std::string& path,
                                           const std::function<void(const json&)>& consume) {
  try {
    consume(get(path + "?linearizable=true"));
  } catch (const HttpError& error) {
    try {
      consume(call_any_controller(path));
    } catch (const HttpError&) {
      throw HttpError(error.get_status(), error.what());
    }
    throw HttpError(error.get_status(), fmt::format("the output is unconfirmed: {}", error.what()));
  }
}

json AdminClient::call_controller(const NodeAddress& controller, const std::string& path,
                                  const std::optional<std::string>& body,
                                  std::chrono::seconds timeout,
                                  const std::function<bool()>& should_abort) const {
  // Also on loopback, where another user could bind the port of a stopped controller.
  const std::string url = "https://" + format_endpoint(controller.ip_address, controller.port);
  // The library's URL parser takes no letter in an IPv6 address.
  httplib::SSLClient client(controller.ip_address, controller.port);
  const KeyRing ring = reload_key_ring(key_path_, initial_ring_);
  set_trusted_authorities(client, ring);
  client.set_bearer_token_auth(derive_admin_token(ring.current.secret));
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(kProbeTimeout + 1s);
  client.set_read_timeout(timeout + 1s);
  const std::string target =
      httplib::append_query_params(path, {{"timeout_s", std::to_string(timeout.count())}});
  std::future<httplib::Result> pending_response = std::async(std::launch::async, [&] {
    block_pipe_signal();
    return body ? client.Post(target, *body, "application/octet-stream") : client.Get(target);
  });
  while (should_abort && pending_response.wait_for(kProbeTimeout) != std::future_status::ready) {
    if (should_abort()) client.stop();
  }
  const httplib::Result response = pending_response.get();
  if (!response) throw_connection_error(url, response.error());
  json content = json::parse(response->body, nullptr, false);
  if (response->status == kHttpOk && !content.is_discarded()) return content;
  throw HttpError(response->status,
                  content.contains("error")
                      ? content["error"].get<std::string>()
                      : fmt::format("{}{} returned HTTP status {}", url, path, response->status));
}

json AdminClient::call_with_fencing_token(const NodeAddress& controller, const std::string& path,
                                          const std::optional<std::string>& body,
                                          std::chrono::seconds timeout, std::string& fencing_token,
                                          const std::function<bool()>& should_abort) const {
  if (!body) return call_controller(controller, path, body, timeout, should_abort);
  const TimePoint deadline = Clock::now() + timeout;
  // The stale token under which the controller keeps the body of a policy load.
  std::string body_token;
  while (true) {
    if (fencing_token.empty()) {
      fencing_token = call_controller(controller, "/v1/fencing-token", {}, timeout, should_abort)
                          .at("fencing_token");
    }
    httplib::Params parameters{{"fencing_token", fencing_token}};
    if (!body_token.empty()) parameters.emplace("body_token", body_token);
    const std::string target = httplib::append_query_params(path, parameters);
    try {
      return body_token.empty() ? call_controller(controller, target, body, timeout, should_abort)
                                : call_controller(controller, target, "", timeout, should_abort);
    } catch (const HttpError& error) {
      const bool is_stale = error.get_status() == kHttpPreconditionFailed;
      const bool needs_body = error.get_status() == kHttpGone && !body_token.empty();
      if ((!is_stale && !needs_body) || Clock::now() >= deadline) throw;
      body_token = is_stale && path == "/v1/policy" ? fencing_token : "";
      fencing_token.clear();
    }
  }
}

json AdminClient::call_any_controller(const std::string& path,
                                      const std::optional<std::string>& body,
                                      std::chrono::seconds timeout) {
  std::string fencing_token;
  for (std::size_t attempt = 1;; ++attempt) {
    try {
      return call_with_fencing_token(controllers_[preferred_index_], path, body, timeout,
                                     fencing_token);
    } catch (const HttpError& error) {
      if (error.get_status() != kHttpUnavailable || attempt == controllers_.size()) throw;
      preferred_index_ = (preferred_index_ + 1) % controllers_.size();
    }
  }
}

std::vector<json> AdminClient::post_to_all_controllers(const std::string& path,
                                                       const json& body) const {
  const std::string text = body.dump(-1, ' ', false, json::error_handler_t::replace);
  std::vector<std::future<json>> calls;
  calls.reserve(controllers_.size());
  for (const NodeAddress& controller : controllers_) {
    calls.push_back(std::async(std::launch::async, [&] {
      return call_controller(controller, path, text, kProbeTimeout);
    }));
  }
  std::vector<json> replies;
  for (std::future<json>& call : calls) {
    try {
      replies.push_back(call.get());
    } catch (const HttpError&) {
      if (replies.empty() && &call == &calls.back()) throw;
    }
  }
  return replies;
}

json AdminClient::list_host_members(const std::string& host) {
  return call_any_controller(httplib::append_query_params("/v1/members", {{"host", host}}));
}

bool AdminClient::find_leader() {
  const std::size_t first_index = preferred_index_;
  std::size_t failure_count = 0;
  std::size_t lowest_index = controllers_.size();
  wait_reason_.clear();
  for (std::size_t offset = 0; offset < controllers_.size(); ++offset) {
    const std::size_t index = (first_index + offset) % controllers_.size();
    try {
      const json reply = call_controller(controllers_[index], "/v1/leader", {}, kProbeTimeout);
      const bool is_leader = reply.at("leader").get<bool>();
      // Without a leader, the first that answers, so that repeated attempts reach each in turn.
      if (is_leader || offset == failure_count) preferred_index_ = index;
      store_problem_ = reply.value("store_problem", "");
      // The first controller decides a start.
      if (index < std::exchange(lowest_index, std::min(lowest_index, index))) {
        wait_reason_ = reply.value("wait_reason", "");
      }
      if (is_leader) return true;
    } catch (const HttpError&) {
      if (++failure_count == controllers_.size()) throw;
    }
  }
  return false;
}

bool AdminClient::has_other_leader(std::size_t index) {
  try {
    return controllers_.size() > 1 && find_leader() && preferred_index_ != index;
  } catch (const HttpError&) {
    return false;
  }
}

void AdminClient::report_wait(TimePoint start_time) {
  if (Clock::now() < std::max(start_time, wait_report_time_) + kWaitReportInterval) return;
  wait_report_time_ = Clock::now();
  std::string reason;
  try {
    reason = call_controller(controllers_[preferred_index_], "/v1/status", {}, kQueryTimeout)
                 .value("wait_reason", "");
  } catch (const HttpError& error) {
    reason = error.what();
  }
  if (reason.empty()) reason = "the cards have yet to confirm the change";
  if (reason != std::exchange(reported_wait_reason_, reason)) {
    fmt::print(stderr, "waiting: {}\n", reason);
  }
}

json AdminClient::call_leader(const std::string& path, const std::optional<std::string>& body,
                              std::chrono::seconds timeout) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + timeout + kElectionTimeout;
  TimePoint election_deadline = Clock::now() + kElectionTimeout;
  std::string fencing_token;
  while (true) {
    bool has_leader = false;
    const bool is_last_attempt = Clock::now() >= election_deadline;
    try {
      has_leader = find_leader();
      // Without a leader, only a command is worth sending: a forced removal can restore a quorum.
      if (!has_leader && (!body || is_last_attempt)) {
        if (!wait_reason_.empty()) {
          throw HttpError(kHttpUnavailable,
                          "no controller leads, and the start is waiting: " + wait_reason_);
        }
        throw HttpError(kHttpUnavailable,
                        "no controller leads: " +
                            (store_problem_.empty()
                                 ? "the cluster is waiting for cards; see the controllers' logs"
                                 : "the metadata store is unavailable: " + store_problem_));
      }
      const std::size_t index = preferred_index_;
      return call_with_fencing_token(controllers_[index], path, body,
                                     has_leader ? timeout : kElectionTimeout, fencing_token, [&] {
                                       if (body) report_wait(start_time);
                                       return has_other_leader(index);
                                     });
    } catch (const HttpError& error) {
      const bool is_repeatable = error.get_status() == kHttpUnavailable ||
                                 (error.get_status() == kHttpTimeout && !has_leader);
      if (!is_repeatable || (is_last_attempt && !has_leader) || Clock::now() >= deadline) throw;
    }
    if (has_leader) election_deadline = Clock::now() + kElectionTimeout;
    preferred_index_ = (preferred_index_ + 1) % controllers_.size();
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace flowring
