// T3: lookups and record updates per second on one core, beside DPDK's rte_hash.
// Usage: table_lookup [RECORD_COUNT]

#include <algorithm>
#include <cstdlib>
#include <random>
#include <vector>

#include <fmt/core.h>

#include "base/clock.h"
#include "dpdk_table.h"
#include "table/lookup_batch.h"
#include "table/record_table.h"

namespace flowring {
namespace {

/// The tables take many short turns, because the speed of a shared host changes within seconds.
constexpr std::size_t kTraceLength = std::size_t{1} << 20U;
constexpr int kRoundCount = 15;
constexpr std::size_t kBatchSize = 512;
/// About the number of partitions that one of 48 cards holds.
constexpr std::uint32_t kTableCount = 2048;

template <typename Address>
using Requests = std::pmr::vector<DpdkRequest<Address>>;

template <typename Address>
class FlowringTable {
 public:
  /// `occupancy` is the number of records over the card's record limit.
  FlowringTable(std::span<const DpdkRequest<Address>> keys, double occupancy)
      : context_(&arena_, HashKey{7},
                 static_cast<std::uint64_t>(static_cast<double>(keys.size()) / occupancy)) {
    tables_.reserve(kTableCount);
    while (tables_.size() < kTableCount) {
      tables_.emplace_back(context_, kIsIpv6<Address>);
    }
    for (const DpdkRequest<Address>& request : keys) {
      context_.update_plan(kTableCount);
      const StoredRequest<Address> stored = make_stored_request(request);
      const KeyRemainder* remainder = nullptr;
      if constexpr (kIsIpv6<Address>) {
        remainder = &stored.remainder;
      }
      RecordTable& table = tables_[get_partition(stored.id.get_hash(), kTableCount)];
      table.insert_entry(
          table.get_view().find_slot(stored.id), stored.id, remainder,
          RecordValue{{}, 0, RecordState::kReplied, 0, 0, RecordValue::kSteadyFlag, 0});
    }
    for (const RecordTable& table : tables_) {
      views_.insert(views_.end(), 2, table.get_view());
    }
  }

  /// Encodes the messages that a router would send.
  void prepare_trace(std::span<const DpdkRequest<Address>> trace) {
    messages_.resize(trace.size() * kMaxRequestSize);
    std::byte* end = messages_.data();
    for (; !trace.empty(); trace = trace.subspan(kMessageRequestCount)) {
      std::array<StoredRequest<Address>, kMessageRequestCount> requests;
      std::array<const ShortRequest*, kMessageRequestCount> pointers{};
      for (std::size_t index = 0; index < requests.size(); ++index) {
        requests[index] = make_stored_request(trace[index]);
        requests[index].format &= ~request_format::kFull;  // Keeps the next message aligned.
        pointers[index] = &requests[index];
      }
      end = write_request_columns(pointers, {}, end);
    }
  }
  double get_bytes_per_record() const {
    return static_cast<double>(arena_.get_used_size()) /
           static_cast<double>(context_.get_entry_count());
  }

  std::size_t update_records(std::span<const DpdkRequest<Address>> trace, std::uint32_t now_ms) {
    const TimePoint deadline = TimePoint::max();
    const ProbeArguments arguments{views_, {{&deadline, 1}, {}}, {now_ms, UINT32_MAX, {}}};
    ByteReader reader(messages_);
    std::size_t hit_count = 0;
    for (std::size_t start = 0; start < trace.size(); start += kBatchSize) {
      for (std::uint32_t tag = 0; tag < kBatchSize; tag += kMessageRequestCount) {
        batch_.add_requests(read_request_columns(reader, kMessageRequestCount).value(), views_,
                            tag);
      }
      // As a link does for the messages that it has received.
      prefetch_bytes(reader.get_remaining_bytes().data(), kBatchSize * kRequestSize);
      batch_.run_lookups(arguments, [](const Lookup& /*lookup*/) { return false; });
      hit_count += kBatchSize - batch_.get_lookups().size();
      batch_.clear();
    }
    return hit_count;
  }

 private:
  static constexpr std::size_t kMessageRequestCount = kBatchSize / 2;
  static constexpr std::size_t kRequestSize = 21;

  StoredRequest<Address> make_stored_request(const DpdkRequest<Address>& request) const {
    const auto descriptor = std::bit_cast<Descriptor<Address>>(request);
    StoredRequest<Address> stored;
    context_.get_hasher().template make_requests<Address>({&descriptor, 1}, &stored);
    return stored;
  }

  Arena arena_{std::size_t{16} << 30U};
  Arena message_arena_{std::size_t{1} << 30U};
  std::pmr::vector<std::byte> messages_{&message_arena_};
  TableContext context_;
  std::vector<RecordTable> tables_;
  std::vector<TableView> views_;
  LookupBatch batch_;
};

/// Returns millions of lookups per second. Hashing is not timed: the interface card does it.
template <typename Table, typename Address>
double measure_rate(Table& table, Requests<Address>& trace) {
  table.prepare_trace(trace);
  const TimePoint start_time = Clock::now();
  FLOWRING_CHECK(table.update_records(trace, to_tick_ms(start_time)) == trace.size());
  return static_cast<double>(trace.size()) / to_seconds(Clock::now() - start_time) / 1e6;
}

/// Prints the range of `rates` and returns their median.
double report_rates(std::string_view name, std::vector<double> rates) {
  std::sort(rates.begin(), rates.end());
  const double median = rates[rates.size() / 2];
  fmt::print("  {:28} {:5.1f} M/s ({:.1f}-{:.1f})\n", name, median, rates.front(), rates.back());
  return median;
}

/// Returns the ratio of Flowring's rate to the better of rte_hash's.
template <typename Address>
double compare_tables(Arena& arena, int socket_id, std::size_t record_count) {
  std::mt19937_64 random(std::random_device{}());
  Requests<Address> keys(record_count, &arena);
  for (DpdkRequest<Address>& request : keys) {
    std::array<std::uint64_t, sizeof request.key / sizeof(std::uint64_t)> words;
    std::generate(words.begin(), words.end(), std::ref(random));
    request.key = std::bit_cast<FlowKey<Address>>(words);
    request.key.flags = 0;
    request.sequence = 1;
  }
  Requests<Address> trace(&arena);
  trace.reserve(kTraceLength + kTracePrefetchDistance);
  trace.resize(kTraceLength);

  // 225 M records in a chassis with a capacity of 350 M fill 56% of each card's record limit.
  FlowringTable<Address> typical(keys, 0.56);
  FlowringTable<Address> full(keys, 1);
  DpdkTable<Address> lean(arena, socket_id, keys, 1.05);
  DpdkTable<Address> roomy(arena, socket_id, keys, 1.4);
  std::array<std::vector<double>, 4> rates;
  for (int round = 0; round < kRoundCount; ++round) {
    std::generate(trace.begin(), trace.end(), [&] { return keys[random() % record_count]; });
    rates[0].push_back(measure_rate(typical, trace));
    rates[1].push_back(measure_rate(full, trace));
    rates[2].push_back(measure_rate(lean, trace));
    rates[3].push_back(measure_rate(roomy, trace));
  }
  fmt::print("IPv{}: {:.1f} bytes per record at capacity\n", sizeof(Address) == 4 ? 4 : 6,
             full.get_bytes_per_record());
  const double rate = report_rates("Flowring", rates[0]);
  report_rates("Flowring, at capacity", rates[1]);
  return rate / std::max({report_rates("rte_hash, capacity 1.05", rates[2]),
                          report_rates("rte_hash, capacity 1.4", rates[3])});
}

}  // namespace
}  // namespace flowring

int main(int argument_count, char** arguments) try {
  using namespace flowring;
  const std::size_t record_count = argument_count > 1 ? std::stoul(arguments[1]) : 6'000'000;
  Arena arena(std::size_t{64} << 30U);
  const int socket_id =
      initialize_dpdk(arena, (32 + record_count * 300 / kHugePageSize) * kHugePageSize);
  const double ipv4_ratio = compare_tables<Ipv4Address>(arena, socket_id, record_count);
  const double ipv6_ratio = compare_tables<Ipv6Address>(arena, socket_id, record_count);
  fmt::print("T3: {:.2f} (IPv4) and {:.2f} (IPv6) times rte_hash\n", ipv4_ratio, ipv6_ratio);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return EXIT_FAILURE;
}
