#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/device_path.h"
#include "client/client_config.h"
#include "conntrack/address_set.h"
#include "inspect/confirmation_order.h"

namespace flowring {

struct AddressResult {
  /// The records that were deleted or are listed.
  std::uint64_t record_count = 0;
  // Only of a listing.
  std::vector<RecordSummary> records;
  std::vector<DevicePath> device_paths;
  bool is_truncated = false;
};

/// Deletes or lists the records of addresses for many callers, on threads of its own. The requests
/// that arrive while a scan runs wait briefly, and then share another. Thread-safe.
class AddressRequestQueue {
 public:
  enum class Operation : std::uint8_t { kList, kDelete };

  static constexpr std::size_t kMaxListedRecordCount = 10'000;

  /// It connects to the cluster only while it has requests.
  AddressRequestQueue(Operation operation, ClientSource source);

  /// The future throws std::runtime_error if the cluster does not answer. After `deadline` it may
  /// never become ready, and no further deletion starts. Throws std::runtime_error if the queue is
  /// full.
  std::future<AddressResult> submit_request(std::vector<AddressPrefix> prefixes,
                                            TimePoint deadline);

 private:
  struct Request {
    std::vector<AddressPrefix> prefixes;
    TimePoint deadline;
    AddressResult result;
    std::promise<AddressResult> promise;
    ConfirmationOrder::BatchId batch_id = 0;
  };
  class Session;

  std::vector<Request> take_batch(const std::stop_token& stop_token, bool has_session);
  void serve_requests(const std::stop_token& stop_token);

  const Operation operation_;
  const ClientSource source_;
  ConfirmationOrder confirmation_order_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Request> requests_;
  /// Of `requests_`.
  std::size_t prefix_count_ = 0;
  std::size_t running_batch_count_ = 0;
  TimePoint next_batch_time_{};
  /// The waiting threads that have links to the cluster. They take precedence.
  std::size_t idle_session_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace flowring
