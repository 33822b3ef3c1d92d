#include "store/etcd_client.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <list>

#include <curl/curl.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace flowring::store_internal {
namespace {

using std::chrono::milliseconds;
using namespace std::chrono_literals;

constexpr long kHttpOk = 200;
constexpr long kHttpBadRequest = 400;
constexpr long kHttpUnauthorized = 401;
constexpr long kHttpForbidden = 403;
constexpr long kHttpNotFound = 404;

/// The lowest transfer rate that a timeout allows for: 2 MB/s.
constexpr std::size_t kMinBytesPerMillisecond = 2000;
/// The delay after every member has failed once.
constexpr milliseconds kRetryDelay{20};
constexpr std::size_t kMaxErrorBodyLength = 200;

/// Returns a part of `url`; empty if the URL is invalid.
std::string get_url_part(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parsed.get(), part, &text, 0) != CURLUE_OK) {
    return {};
  }
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  return host == "localhost" || host == "[::1]" ||
         (inet_pton(AF_INET, host.c_str(), &address) == 1 && host.starts_with("127."));
}

void validate_endpoint(const std::string& endpoint, bool allows_insecure_http) {
  const std::string scheme = get_url_part(endpoint, CURLUPART_SCHEME);
  if (scheme != "http" && scheme != "https") {
    throw std::invalid_argument(
        fmt::format("etcd endpoint \"{}\" must be an http:// or https:// URL", endpoint));
  }
  if (scheme == "http" && !allows_insecure_http &&
      !is_loopback_host(get_url_part(endpoint, CURLUPART_HOST))) {
    throw std::invalid_argument(
        fmt::format("etcd endpoint \"{}\" is not on loopback, so it must use https", endpoint));
  }
}

void validate_config(const EtcdConfig& config) {
  if (config.endpoints.empty()) {
    throw std::invalid_argument("etcd endpoints must not be empty");
  }
  for (const std::string& endpoint : config.endpoints) {
    validate_endpoint(endpoint, config.allows_insecure_http);
  }
  if (std::min(config.request_timeout, config.retry_timeout) <= milliseconds::zero()) {
    throw std::invalid_argument(
        fmt::format("etcd request_timeout={} ms and retry_timeout={} ms must be positive",
                    config.request_timeout.count(), config.retry_timeout.count()));
  }
  if (config.certificate_file.empty() != config.key_file.empty()) {
    throw std::invalid_argument("etcd certificate_file and key_file must be set together");
  }
  for (const auto& path : {config.ca_file, config.certificate_file, config.key_file}) {
    if (!path.empty() && !std::ifstream(path)) {
      throw std::invalid_argument(fmt::format("etcd TLS file {} is not readable", path.string()));
    }
  }
}

std::size_t append_response(char* data, std::size_t size, std::size_t count, void* body) noexcept {
  static_cast<std::string*>(body)->append(data, size * count);
  return size * count;
}

/// Returns the remedy for a response of an etcd that is configured for other clients, or "".
std::string_view explain_rejection(long status, std::string_view body) {
  if (status == kHttpNotFound) {
    return "it has no JSON gateway: start etcd 3.4 or later with --enable-grpc-gateway=true, or "
           "set enable-grpc-gateway in its configuration file";
  }
  if (status == kHttpUnauthorized || status == kHttpForbidden ||
      body.find("user name is empty") != std::string_view::npos ||
      body.find("CommonName of client") != std::string_view::npos) {
    return "it requires user authentication, which Flowring does not support: use an etcd without "
           "`etcdctl auth enable`, and restrict it with --client-cert-auth";
  }
  return {};
}

}  // namespace

/// One request to one member. It runs from its construction until it ends or is destroyed.
class EtcdClient::Attempt {
 public:
  /// `client` and `body` must outlive the attempt.
  Attempt(const EtcdClient& client, std::size_t member_index, std::string_view path,
          const std::string& body)
      : transfers_(client.transfers_.get()), member_index_(member_index) {
    const EtcdConfig& config = client.config_;
    const std::string& endpoint = config.endpoints[member_index];
    FLOWRING_CHECK(handle_ && headers_);
    set_option(CURLOPT_URL,
               endpoint.substr(0, endpoint.find_last_not_of('/') + 1).append(path).c_str());
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    set_option(CURLOPT_POSTFIELDS, body.data());
    set_option(CURLOPT_HTTPHEADER, headers_.get());
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_PROXY, "");  // Cluster traffic must not follow the http_proxy variable.
    set_option(CURLOPT_TCP_KEEPALIVE, 1L);
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_WRITEDATA, &response_body_);
    set_option(CURLOPT_ERRORBUFFER, error_buffer_.data());
    set_option(CURLOPT_PRIVATE, this);
    // A failover often follows hours without a request, and must not wait for a TLS handshake.
    set_option(CURLOPT_MAXAGE_CONN, long{std::chrono::seconds(std::chrono::days(20)).count()});
    if (!config.ca_file.empty()) {
      set_option(CURLOPT_CAINFO, config.ca_file.c_str());
      set_option(CURLOPT_CA_CACHE_TIMEOUT, 0L);  // A key rotation replaces the file.
      set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    if (!config.certificate_file.empty()) {
      set_option(CURLOPT_SSLCERT, config.certificate_file.c_str());
      set_option(CURLOPT_SSLKEY, config.key_file.c_str());
    }
    FLOWRING_CHECK(curl_multi_add_handle(transfers_, handle_.get()) == CURLM_OK);
  }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { curl_multi_remove_handle(transfers_, handle_.get()); }

  /// Returns the next attempt of `client` that ends, or nullptr at `deadline`.
  static Attempt* wait_for_any(const EtcdClient& client, TimePoint deadline) {
    CURLM* const transfers = client.transfers_.get();
    for (int unused_count = 0;;) {
      FLOWRING_CHECK(curl_multi_perform(transfers, &unused_count) == CURLM_OK);
      if (const CURLMsg* message = curl_multi_info_read(transfers, &unused_count)) {
        Attempt* attempt = nullptr;
        curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &attempt);
        attempt->code_ = message->data.result;
        return attempt;
      }
      const auto timeout = std::chrono::ceil<milliseconds>(deadline - Clock::now());
      if (timeout <= milliseconds::zero()) {
        return nullptr;
      }
      curl_multi_poll(transfers, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
    }
  }

  // The other methods require that the attempt has ended.
  std::size_t get_member_index() const { return member_index_; }
  bool has_status(long status) const {
    return code_ == CURLE_OK && get_number(CURLINFO_RESPONSE_CODE) == status;
  }

  /// Returns whether every member would reject the request. The gateway also has status 400 for
  /// FAILED_PRECONDITION, which describes one member, such as a learner of etcd 3.5.
  bool is_request_invalid() const {
    constexpr int kFailedPreconditionCode = 9;
    if (!has_status(kHttpBadRequest)) {
      return false;
    }
    const auto error = nlohmann::json::parse(response_body_, nullptr, false);
    return !error.contains("code") || error["code"] != kFailedPreconditionCode;
  }

  EtcdResponse take_response() {
    // libcurl repeats a request on a new connection if a reused one closes without a response.
    return {std::move(response_body_), get_number(CURLINFO_NUM_CONNECTS) > 0};
  }

  std::string describe_failure() const {
    if (code_ != CURLE_OK) {
      return error_buffer_[0] != '\0' ? error_buffer_.data() : curl_easy_strerror(code_);
    }
    const long status = get_number(CURLINFO_RESPONSE_CODE);
    const std::string_view explanation = explain_rejection(status, response_body_);
    return fmt::format("HTTP status {}: {}", status,
                       explanation.empty()
                           ? std::string_view(response_body_).substr(0, kMaxErrorBodyLength)
                           : explanation);
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    FLOWRING_CHECK(curl_easy_setopt(handle_.get(), option, value) == CURLE_OK);
  }

  long get_number(CURLINFO name) const {
    long value = 0;
    FLOWRING_CHECK(curl_easy_getinfo(handle_.get(), name, &value) == CURLE_OK);
    return value;
  }

  CURLM* transfers_;
  std::size_t member_index_;
  CURLcode code_ = CURLE_OK;
  std::string response_body_;
  std::array<char, CURL_ERROR_SIZE> error_buffer_{};
  /// An empty Expect header saves the round trip of "100 Continue" before a large body.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{
      curl_slist_append(curl_slist_append(nullptr, "Content-Type: application/json"), "Expect:"),
      curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

EtcdClient::EtcdClient(const EtcdConfig& config)
    : config_(config), transfers_(curl_multi_init(), curl_multi_cleanup) {
  FLOWRING_CHECK(transfers_ != nullptr);
  validate_config(config);
}

EtcdResponse EtcdClient::post_request(std::string_view path, const std::string& body,
                                      std::size_t max_response_bytes) {
  const std::size_t member_count = config_.endpoints.size();
  const milliseconds transfer_time((body.size() + max_response_bytes) / kMinBytesPerMillisecond);
  const TimePoint start_time = Clock::now();
  const TimePoint retry_deadline = start_time + config_.retry_timeout + transfer_time;
  TimePoint next_attempt_time = start_time;
  Duration interval = std::max<Duration>(config_.request_timeout + transfer_time, last_latency_);
  std::list<Attempt> attempts;
  std::vector<std::string> errors(member_count);
  for (std::size_t attempt_count = 0; !attempts.empty() || next_attempt_time < retry_deadline;) {
    const bool allows_retry = next_attempt_time < retry_deadline;
    Attempt* const attempt = Attempt::wait_for_any(
        *this, allows_retry ? next_attempt_time : retry_deadline + config_.request_timeout);
    if (attempt == nullptr && !allows_retry) {
      break;
    }
    if (attempt == nullptr) {
      const std::size_t index = (current_index_ + attempt_count) % member_count;
      attempts.emplace_back(*this, index, path, body);
      if (errors[index].empty()) {
        errors[index] = config_.endpoints[index] + ": no response";
      }
      next_attempt_time = Clock::now() + interval;
      if (++attempt_count % member_count == 0 && attempts.size() > 1) {
        interval *= 2;
      }
      continue;
    }
    const std::size_t index = attempt->get_member_index();
    if (attempt->has_status(kHttpOk)) {
      current_index_ = index;
      last_latency_ = Clock::now() - start_time;
      EtcdResponse response = attempt->take_response();
      response.may_be_duplicate |= attempt_count > 1;
      return response;
    }
    errors[index] = fmt::format("{}: {}", config_.endpoints[index], attempt->describe_failure());
    if (attempt->is_request_invalid()) {
      break;
    }
    if (attempt == &attempts.back()) {
      next_attempt_time = Clock::now() + (attempt_count % member_count == 0 ? kRetryDelay : 0ms);
    }
    attempts.remove_if([&](const Attempt& other) { return &other == attempt; });
  }
  current_index_ = (current_index_ + 1) % member_count;
  last_latency_ = {};
  std::erase(errors, "");
  throw StoreError(fmt::format("etcd request {} failed: {}", path, fmt::join(errors, "; ")));
}

}  // namespace flowring::store_internal
