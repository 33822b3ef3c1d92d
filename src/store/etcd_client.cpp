#include "store/etcd_client.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <thread>

#include <curl/curl.h>
#include <fmt/format.h>

#include "base/check.h"
#include "base/clock.h"

namespace flowring::store_internal {
namespace {

using std::chrono::milliseconds;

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

}  // namespace

class EtcdClient::Connection {
 public:
  struct Attempt {
    EtcdResponse response;
    /// Empty on success.
    std::string error_message;
    bool is_retryable = true;
  };

  Connection(const std::string& endpoint, const EtcdConfig& config)
      : endpoint_(endpoint.substr(0, endpoint.find_last_not_of('/') + 1)) {
    FLOWRING_CHECK(handle_ && headers_);
    set_option(CURLOPT_HTTPHEADER, headers_.get());
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_PROXY, "");  // Cluster traffic must not follow the http_proxy variable.
    set_option(CURLOPT_TCP_KEEPALIVE, 1L);
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_ERRORBUFFER, error_buffer_.data());
    // A failover often follows hours without a request, and must not wait for a TLS handshake.
    set_option(CURLOPT_MAXAGE_CONN, long{std::chrono::seconds(std::chrono::days(20)).count()});
    if (!config.ca_file.empty()) {
      set_option(CURLOPT_CAINFO, config.ca_file.c_str());
      set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    if (!config.certificate_file.empty()) {
      set_option(CURLOPT_SSLCERT, config.certificate_file.c_str());
      set_option(CURLOPT_SSLKEY, config.key_file.c_str());
    }
  }

  Attempt post_request(std::string_view path, const std::string& body, milliseconds timeout) {
    Attempt attempt;
    set_option(CURLOPT_URL, fmt::format("{}{}", endpoint_, path).c_str());
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    set_option(CURLOPT_POSTFIELDS, body.data());
    set_option(CURLOPT_TIMEOUT_MS, long{timeout.count()});
    set_option(CURLOPT_WRITEDATA, &attempt.response.body);
    if (const CURLcode code = curl_easy_perform(handle_.get()); code != CURLE_OK) {
      attempt.error_message =
          fmt::format("{}: {}", endpoint_,
                      error_buffer_[0] != '\0' ? error_buffer_.data() : curl_easy_strerror(code));
      return attempt;
    }
    // libcurl repeats a request on a new connection if a reused one closes without a response.
    attempt.response.may_be_duplicate = get_number(CURLINFO_NUM_CONNECTS) > 0;
    if (const long status = get_number(CURLINFO_RESPONSE_CODE); status != 200) {
      attempt.error_message = fmt::format("{}: HTTP status {}: {}", endpoint_, status,
                                          attempt.response.body.substr(0, kMaxErrorBodyLength));
      attempt.is_retryable = status != 400;
    }
    return attempt;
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

  std::string endpoint_;
  std::array<char, CURL_ERROR_SIZE> error_buffer_{};
  /// An empty Expect header saves the round trip of "100 Continue" before a large body.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{
      curl_slist_append(curl_slist_append(nullptr, "Content-Type: application/json"), "Expect:"),
      curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

EtcdClient::EtcdClient(const EtcdConfig& config)
    : request_timeout_(config.request_timeout), retry_timeout_(config.retry_timeout) {
  validate_config(config);
  for (const std::string& endpoint : config.endpoints) {
    connections_.push_back(std::make_unique<Connection>(endpoint, config));
  }
}

EtcdClient::~EtcdClient() = default;

EtcdResponse EtcdClient::post_request(std::string_view path, const std::string& body,
                                      std::size_t max_response_bytes) {
  const milliseconds transfer_time((body.size() + max_response_bytes) / kMinBytesPerMillisecond);
  const TimePoint deadline = Clock::now() + retry_timeout_ + transfer_time;
  milliseconds timeout = request_timeout_ + transfer_time;
  std::vector<std::string> errors(connections_.size());
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    const auto remaining_time = std::chrono::ceil<milliseconds>(deadline - Clock::now());
    Connection::Attempt attempt = connections_[current_index_]->post_request(
        path, body, std::clamp(remaining_time, request_timeout_, timeout));
    if (attempt.error_message.empty()) {
      attempt.response.may_be_duplicate |= attempt_count > 1;
      return std::move(attempt.response);
    }
    errors[current_index_] = std::move(attempt.error_message);
    current_index_ = (current_index_ + 1) % connections_.size();
    if (!attempt.is_retryable || Clock::now() >= deadline) {
      std::erase(errors, "");
      throw StoreError(fmt::format("etcd request {} failed: {}", path, fmt::join(errors, "; ")));
    }
    if (attempt_count % connections_.size() == 0) {
      // A slow disk must not make every attempt time out.
      timeout = std::max(timeout, std::min(2 * timeout, retry_timeout_));
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

}  // namespace flowring::store_internal
