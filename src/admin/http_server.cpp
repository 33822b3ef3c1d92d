#include "admin/http_server.h"

#include <fmt/core.h>
#include <httplib.h>

#include <boost/asio.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <thread>

namespace flowring {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using namespace std::chrono_literals;

/// A request that waits for a rebalance occupies a thread, and many hosts may join at once.
constexpr std::size_t kHandlerThreadCount = 128;
constexpr std::size_t kMaxUntrustedConnectionCount = 512;
constexpr std::uint32_t kMaxHeaderBytes = 32U << 10U;
/// For all of an untrusted connection, and for each read or write of a trusted one.
constexpr auto kTimeout = 10s;
constexpr auto kAcceptRetryDelay = 10ms;

/// Counts a connection as untrusted while it exists. One too many closes the oldest connection of
/// the address that has the most, so a new client is always admitted.
class UntrustedConnection {
 public:
  using Table = std::map<asio::ip::address, std::vector<beast::tcp_stream*>>;

  UntrustedConnection(Table& table, beast::tcp_stream& stream)
      : table_(table), stream_(stream), address_(stream.socket().remote_endpoint().address()) {
    table_[address_].push_back(&stream);
    std::size_t count = 0;
    for (const auto& [address, streams] : table_) count += streams.size();
    if (count <= kMaxUntrustedConnectionCount) return;
    const auto fullest = std::ranges::max_element(table_, {}, [&](const auto& item) {
      return std::pair(item.second.size(), item.first != address_);
    });
    fullest->second.front()->close();
    remove_stream(fullest->first, fullest->second.front());
  }
  UntrustedConnection(const UntrustedConnection&) = delete;
  UntrustedConnection& operator=(const UntrustedConnection&) = delete;
  ~UntrustedConnection() { remove_stream(address_, &stream_); }

 private:
  void remove_stream(const asio::ip::address& address, beast::tcp_stream* stream) {
    const auto item = table_.find(address);
    if (item == table_.end()) return;
    std::erase(item->second, stream);
    if (item->second.empty()) table_.erase(item);
  }

  Table& table_;
  beast::tcp_stream& stream_;
  asio::ip::address address_;
};

HttpRequest convert_header(const http::request_header<>& header) {
  const std::string target = header.target();
  const std::size_t separator = target.find('?');
  httplib::Params parameters;
  if (separator != std::string::npos) {
    httplib::detail::parse_query_text(target.substr(separator + 1), parameters);
  }
  return {.method = header.method_string(),
          .path = target.substr(0, separator),
          .parameters = {parameters.begin(), parameters.end()},
          .authorization = header[http::field::authorization],
          .body = {}};
}

void compress_body(HttpResponse& response) {
  const std::string body = std::exchange(response.body, {});
  httplib::detail::gzip_compressor().compress(body.data(), body.size(), true,
                                              [&](const char* bytes, std::size_t size) {
                                                response.body.append(bytes, size);
                                                return true;
                                              });
  response.headers["Content-Encoding"] = "gzip";
}

http::response<http::string_body> convert_response(HttpResponse response) {
  http::response<http::string_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.keep_alive(false);
  message.body() = std::move(response.body);
  message.prepare_payload();
  return message;
}

}  // namespace

class HttpServer::Implementation {
 public:
  explicit Implementation(HttpServerConfig config) : config_(std::move(config)) {
    const NodeAddress& address = config_.address;
    try {
      acceptor_ = {io_context_,
                   tcp::endpoint(asio::ip::make_address(address.ip_address), address.port)};
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(fmt::format("cannot listen on TCP port={} of ip_address={}: {}",
                                           address.port, address.ip_address,
                                           error.code().message()));
    }
    asio::co_spawn(io_context_, accept_connections(), asio::detached);
    io_thread_ = std::thread([this] { io_context_.run(); });
  }

  ~Implementation() {
    io_context_.stop();
    io_thread_.join();
    handler_threads_.join();
  }

 private:
  /// An open connection keeps a reference to OpenSSL's context of its own.
  asio::ssl::context& get_tls_context() {
    const ClusterKey key = config_.get_certificate_key();
    if (key != certificate_key_) {
      const HostCertificate host = issue_host_certificate(key, config_.address.ip_address);
      tls_context_ = asio::ssl::context(asio::ssl::context::tls_server);
      tls_context_.set_options(asio::ssl::context::no_tlsv1 | asio::ssl::context::no_tlsv1_1);
      tls_context_.use_certificate_chain(asio::buffer(host.certificate));
      tls_context_.use_private_key(asio::buffer(host.private_key), asio::ssl::context::pem);
      certificate_key_ = key;
    }
    return tls_context_;
  }

  awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(io_context_);
    while (true) {
      beast::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        retry_timer.expires_after(kAcceptRetryDelay);
        co_await retry_timer.async_wait(use_awaitable);
      } else {
        // A failed read or write throws, which ends only its connection.
        asio::co_spawn(io_context_, serve_connection(beast::tcp_stream(std::move(socket))),
                       asio::detached);
      }
    }
  }

  awaitable<void> serve_connection(beast::tcp_stream connection) {
    std::optional<UntrustedConnection> untrusted(std::in_place, untrusted_connections_, connection);
    connection.socket().set_option(tcp::no_delay(true));
    connection.expires_after(kTimeout);
    // On loopback, a client such as a browser may omit TLS.
    beast::flat_buffer buffer(2 * kMaxHeaderBytes);
    bool uses_tls = true;
    if (is_loopback_address(config_.address.ip_address)) {
      uses_tls = co_await beast::async_detect_ssl(connection, buffer, use_awaitable);
    }
    if (uses_tls) {
      beast::ssl_stream<beast::tcp_stream&> stream(connection, get_tls_context());
      const std::size_t used_byte_count = co_await stream.async_handshake(
          asio::ssl::stream_base::server, buffer.data(), use_awaitable);
      buffer.consume(used_byte_count);
      co_await serve_request(stream, buffer, untrusted);
    } else {
      co_await serve_request(connection, buffer, untrusted);
    }
    // Closing a connection with an unread body would reset it, and the client could lose the
    // response.
    connection.socket().shutdown(tcp::socket::shutdown_send);
    std::array<char, 4096> discarded_bytes{};
    while (true) co_await connection.async_read_some(asio::buffer(discarded_bytes), use_awaitable);
  }

  template <typename Stream>
  awaitable<void> serve_request(Stream& stream, beast::flat_buffer& buffer,
                                std::optional<UntrustedConnection>& untrusted) {
    http::request_parser<http::string_body> parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(config_.max_body_bytes);
    HttpResponse response;
    try {
      co_await http::async_read_header(stream, buffer, parser, use_awaitable);
      HttpRequest request = convert_header(parser.get());
      if (config_.is_trusted(request)) {
        untrusted.reset();
        if (parser.get().method() == http::verb::post) co_await read_body(stream, buffer, parser);
        request.body = std::move(parser.get().body());
        const bool accepts_gzip =
            http::ext_list(parser.get()[http::field::accept_encoding]).exists("gzip");
        response = co_await asio::co_spawn(handler_threads_, run_handler(request, accepts_gzip),
                                           use_awaitable);
      } else {
        response = config_.handle_request(request);
      }
    } catch (const beast::system_error& error) {
      if (error.code() != http::error::body_limit) throw;
      response.status = static_cast<int>(http::status::payload_too_large);
    }
    http::response<http::string_body> message = convert_response(std::move(response));
    http::response_serializer<http::string_body> serializer(message);
    while (!serializer.is_done()) {
      if (!untrusted) beast::get_lowest_layer(stream).expires_after(kTimeout);
      co_await http::async_write_some(stream, serializer, use_awaitable);
    }
  }

  template <typename Stream>
  static awaitable<void> read_body(Stream& stream, beast::flat_buffer& buffer,
                                   http::request_parser<http::string_body>& parser) {
    if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const http::response<http::empty_body> message(http::status::continue_,
                                                     parser.get().version());
      co_await http::async_write(stream, message, use_awaitable);
    }
    buffer.reserve(buffer.max_size());  // Otherwise each read takes 512 bytes.
    while (!parser.is_done()) {
      beast::get_lowest_layer(stream).expires_after(kTimeout);
      co_await http::async_read_some(stream, buffer, parser, use_awaitable);
    }
  }

  awaitable<HttpResponse> run_handler(HttpRequest& request, bool accepts_gzip) const {
    HttpResponse response = config_.handle_request(request);
    const auto start_time = std::chrono::steady_clock::now();
    while (response.poll_response && !io_context_.stopped()) {
      asio::steady_timer timer(co_await asio::this_coro::executor,
                               std::clamp<std::chrono::nanoseconds>(
                                   (std::chrono::steady_clock::now() - start_time) / 8, 2ms, 50ms));
      co_await timer.async_wait(use_awaitable);
      response = response.poll_response().value_or(response);
    }
    if (accepts_gzip) compress_body(response);
    co_return response;
  }

  const HttpServerConfig config_;
  asio::ssl::context tls_context_{asio::ssl::context::tls_server};
  std::optional<ClusterKey> certificate_key_;
  /// `io_thread_` only.
  UntrustedConnection::Table untrusted_connections_;
  asio::thread_pool handler_threads_{kHandlerThreadCount};
  /// Owns the coroutines, which use the members above.
  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_};
  std::thread io_thread_;
};

HttpServer::HttpServer(HttpServerConfig config)
    : implementation_(std::make_unique<Implementation>(std::move(config))) {}

HttpServer::~HttpServer() = default;

}  // namespace flowring
