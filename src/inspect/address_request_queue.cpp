#include "inspect/address_request_queue.h"

#include <fmt/core.h>

#include <set>

#include "inspect/address_scan.h"
#include "inspect/reader_endpoint.h"
#include "inspect/record_commands.h"
#include "transport/duty_cycle.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Scans that overlap share the cards' passes, but each has a cost of its own.
constexpr Duration kBatchInterval = 500ms;
/// Enough for a scan of 2 s in each interval.
constexpr std::size_t kThreadCount = 5;
/// A thread polls while it awaits deletions, so it collects this many first.
constexpr std::size_t kMinRecordCount = 1024;
/// With 2,048, the packets' p99 was up to 1.5 times as high. See
/// journal/decisions/address-purge.md.
constexpr std::size_t kMaxPendingDeletionCount = 384;
constexpr std::size_t kMaxRequestCount = 16384;
/// Opening links delays the cards' packets, so they are kept for later requests.
constexpr Duration kSessionTimeout = kReaderTimeout / 2;

/// Finds the requests that a record belongs to.
class RequestIndex {
 public:
  void add_prefix(const AddressPrefix& prefix, std::size_t request_index) {
    entries_.emplace_back(prefix, request_index);
    lengths_.emplace(prefix.ip_version, prefix.length);
  }
  void sort_entries() { std::ranges::sort(entries_); }

  /// Returns each index once. The result is valid until the next call.
  std::span<const std::size_t> find_requests(const RecordSummary& record) {
    indexes_.clear();
    for (const AddressPrefix& address : get_addresses(record)) {
      for (const auto& [ip_version, length] : lengths_) {
        if (ip_version == record.ip_version) {
          const AddressPrefix prefix{ip_version, mask_address(address.address, length), length};
          for (auto entry = std::ranges::lower_bound(entries_, prefix, {}, &Item::first);
               entry != entries_.end() && entry->first == prefix; ++entry) {
            indexes_.push_back(entry->second);
          }
        }
      }
    }
    std::ranges::sort(indexes_);
    return {indexes_.begin(), std::unique(indexes_.begin(), indexes_.end())};
  }

 private:
  using Item = std::pair<AddressPrefix, std::size_t>;

  std::vector<Item> entries_;
  /// The IP version and the length of each prefix.
  std::set<std::pair<std::uint8_t, std::uint8_t>> lengths_;
  std::vector<std::size_t> indexes_;
};

}  // namespace

/// The links to the cluster. Not usable after an exception.
class AddressRequestQueue::Session {
 public:
  Session(Operation operation, const ClientSource& source, std::stop_token stop_token)
      : endpoint_(source), stop_token_(std::move(stop_token)) {
    endpoint_.attach_reader(scan_);
    if (operation == Operation::kDelete) {
      client_.emplace(source);
    }
  }

  /// Removes from `batch` the requests that have ended. A truncated listing ends the scan, because
  /// its records would delay the other requests. Those then remain.
  void run_scan(std::vector<Request>& batch, ConfirmationOrder& order) {
    start_scan(batch);
    const TimePoint deadline = std::ranges::max_element(batch, {}, &Request::deadline)->deadline;
    const auto check_interruption = [&] {
      if (stop_token_.stop_requested() || Clock::now() >= deadline) {
        throw std::runtime_error("the request was abandoned before all cards had answered");
      }
    };
    bool is_truncated = false;
    while (!scan_.is_finished() && !is_truncated) {
      check_interruption();
      duty_cycle_.run_or_wait_until(deadline);
      if (scan_.get_records().size() < kMinRecordCount && !scan_.is_finished()) {
        continue;
      }
      if (client_) {
        delete_records(batch, check_interruption);
      } else {
        is_truncated = !list_records(batch);
      }
      scan_.clear_records();
    }
    const TimePoint now = Clock::now();
    std::erase_if(batch, [&](Request& request) {
      AddressResult result = std::exchange(request.result, {});
      const bool is_final = !is_truncated || result.is_truncated;
      // A deletion omits the records that arrive after its deadline.
      if (now >= request.deadline) {
        request.promise.set_exception(
            std::make_exception_ptr(std::runtime_error("the request has timed out")));
      } else if (is_final) {
        result.device_paths.assign(scan_.get_device_paths().begin(),
                                   scan_.get_device_paths().end());
        order.confirm_request(
            request.batch_id, std::move(request.prefixes),
            [promise = std::make_shared<std::promise<AddressResult>>(std::move(request.promise)),
             result = std::move(result)]() mutable { promise->set_value(std::move(result)); });
      }
      return is_final || now >= request.deadline;
    });
  }

 private:
  void start_scan(const std::vector<Request>& batch) {
    std::vector<AddressPrefix> prefixes;
    index_ = {};
    for (std::size_t request_index = 0; request_index < batch.size(); ++request_index) {
      for (const AddressPrefix& prefix : batch[request_index].prefixes) {
        prefixes.push_back(prefix);
        index_.add_prefix(prefix, request_index);
      }
    }
    index_.sort_entries();
    scan_.start_scan(std::move(prefixes), {}, client_ ? AddressScanRequest::kDeletionFlag : 0);
  }

  void delete_records(std::vector<Request>& batch,
                      const std::function<void()>& check_interruption) {
    const TimePoint now = Clock::now();
    std::vector<RecordSummary> records;
    for (const RecordSummary& record : scan_.get_records()) {
      bool is_requested = false;
      for (const std::size_t request_index : index_.find_requests(record)) {
        is_requested |= now < batch[request_index].deadline;
        batch[request_index].result.record_count += has_ended(record) ? 0 : 1;
      }
      if (is_requested) {
        records.push_back(record);
      }
    }
    if (!records.empty()) {
      run_record_commands(*client_, PacketKind::kDeleteRecord, records,
                          {kMaxPendingDeletionCount, check_interruption});
    }
  }

  /// Returns false if a result has become truncated.
  bool list_records(std::vector<Request>& batch) {
    bool is_complete = true;
    for (const RecordSummary& record : scan_.get_records()) {
      for (const std::size_t request_index : index_.find_requests(record)) {
        AddressResult& result = batch[request_index].result;
        if (result.record_count < kMaxListedRecordCount) {
          result.records.push_back(record);
          ++result.record_count;
        } else {
          result.is_truncated = true;
          is_complete = false;
        }
      }
    }
    return is_complete;
  }

  ReaderEndpoint endpoint_;
  std::stop_token stop_token_;
  AddressScan scan_{kPartitionCount, endpoint_.config.interface_cards, endpoint_.transport};
  DutyCycle duty_cycle_{endpoint_.transport, scan_, {.max_polling_time = {}}};
  /// Only for deletions.
  std::optional<Client> client_;
  RequestIndex index_;
};

AddressRequestQueue::AddressRequestQueue(Operation operation, ClientSource source)
    : operation_(operation), source_(std::move(source)) {
  while (threads_.size() < kThreadCount) {
    threads_.emplace_back(std::bind_front(&AddressRequestQueue::serve_requests, this));
  }
}

std::future<AddressResult> AddressRequestQueue::submit_request(std::vector<AddressPrefix> prefixes,
                                                               TimePoint deadline) {
  const std::scoped_lock lock(mutex_);
  if (requests_.size() >= kMaxRequestCount || prefix_count_ + prefixes.size() > kMaxAddressCount) {
    throw std::runtime_error(fmt::format("{} requests with {} addresses are already waiting",
                                         requests_.size(), prefix_count_));
  }
  prefix_count_ += prefixes.size();
  requests_.push_back({std::move(prefixes), deadline, {}, {}});
  if (requests_.size() == 1) {
    condition_.notify_all();
  }
  return requests_.back().promise.get_future();
}

/// Returns no request if none becomes due within kSessionTimeout.
std::vector<AddressRequestQueue::Request> AddressRequestQueue::take_batch(
    const std::stop_token& stop_token, bool has_session) {
  std::unique_lock lock(mutex_);
  const auto has_requests = [&] {
    return !requests_.empty() && (has_session || idle_session_count_ == 0);
  };
  idle_session_count_ += has_session ? 1 : 0;
  bool is_due = false;
  while (!is_due && !stop_token.stop_requested() &&
         condition_.wait_for(lock, stop_token, kSessionTimeout, has_requests)) {
    const auto may_start = [&] {
      return running_batch_count_ == 0 || Clock::now() >= next_batch_time_;
    };
    condition_.wait_for(lock, stop_token, next_batch_time_ - Clock::now(), may_start);
    is_due = may_start() && has_requests();
  }
  idle_session_count_ -= has_session ? 1 : 0;
  condition_.notify_all();
  if (!is_due) {
    return {};
  }
  ++running_batch_count_;
  next_batch_time_ = Clock::now() + kBatchInterval;
  prefix_count_ = 0;
  std::vector<AddressPrefix> purged_prefixes;
  for (const Request& request : requests_) {
    if (operation_ == Operation::kDelete) {
      purged_prefixes.insert(purged_prefixes.end(), request.prefixes.begin(),
                             request.prefixes.end());
    }
  }
  const auto batch_id = confirmation_order_.begin_batch(std::move(purged_prefixes));
  for (Request& request : requests_) {
    request.batch_id = batch_id;
  }
  return std::exchange(requests_, {});
}

void AddressRequestQueue::serve_requests(const std::stop_token& stop_token) {
  std::optional<Session> session;
  while (!stop_token.stop_requested()) {
    std::vector<Request> batch = take_batch(stop_token, session.has_value());
    if (batch.empty()) {
      session.reset();
      continue;
    }
    const ConfirmationOrder::BatchId batch_id = batch.front().batch_id;
    try {
      while (!batch.empty()) {
        if (!session) {
          session.emplace(operation_, source_, stop_token);
        }
        session->run_scan(batch, confirmation_order_);
      }
    } catch (const std::exception&) {
      session.reset();
      for (Request& request : batch) {
        request.promise.set_exception(std::current_exception());
      }
    }
    confirmation_order_.end_batch(batch_id);
    const std::scoped_lock lock(mutex_);
    --running_batch_count_;
  }
}

}  // namespace flowring
