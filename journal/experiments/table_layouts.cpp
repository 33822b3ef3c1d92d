// The table layouts of ../table-layout.md, each timed alternately with the product's layout in one
// generic pipeline. All have the same memory per record. Lookups always hit.
// Build: g++ -std=c++20 -O2 -march=x86-64-v3 -maes -Isrc -Iinclude THIS_FILE, with the libraries
// flowring_table, flowring_packet, flowring_base and fmt.
// Usage: table_layouts 4|6 THREAD_COUNT

#include <algorithm>
#include <barrier>
#include <cmath>
#include <random>
#include <thread>
#include <vector>

#include <fmt/core.h>

#include "base/clock.h"
#include "base/prefetch.h"
#include "conntrack/tracker.h"
#include "packet/flow_hasher.h"
#include "table/arena.h"
#include "table/table_view.h"

namespace flowring {
namespace {

constexpr std::uint32_t kRecordCount = 4'000'000;
constexpr std::uint32_t kHotRecordCount = kRecordCount / 100;
constexpr std::uint32_t kTableCount = 2048;
/// A load factor of 0.42.
constexpr std::size_t kSlotsPerTable = 4608;
constexpr std::size_t kBatchSize = 256;
constexpr std::size_t kTurnLength = 1U << 16U;
constexpr std::size_t kTurnCount = 15;

/// `advance_probe` of a layout sets `value` and returns true, or sets the next `address` to load.
template <typename Address>
struct Probe {
  const Request<Address>* request;
  std::byte* address;
  union {
    RecordValue* value;
    std::uint64_t state;
  };
};

enum LinearOption : unsigned {
  kHints = 1,
  kRobinHood = 2,
  kOneTable = 4,
  kPacked = 8,
  /// Every second table's memory is unused, as a replica's is by lookups.
  kInterleaved = 16,
  kHotFirst = 32,
};

template <typename Address, unsigned Options>
class LinearLayout {
 public:
  using Record = std::conditional_t<(Options & kPacked) != 0, Entry<Address>, Slot<Address>>;
  static constexpr bool kInsertsHotFirst = (Options & kHotFirst) != 0;
  static constexpr bool kHasHints = (Options & kHints) != 0 && sizeof(Record) == 64;

  explicit LinearLayout(std::byte* memory, std::size_t slots_per_table = kSlotsPerTable) {
    const std::uint32_t table_count = (Options & kOneTable) != 0 ? 1 : kTableCount;
    const std::size_t size = slots_per_table * sizeof(Slot<Address>) * kTableCount / table_count;
    for (std::size_t index = 0; index < table_count; ++index) {
      views_.push_back({memory + index * size * ((Options & kInterleaved) != 0 ? 2 : 1),
                        (size / sizeof(Record) - 32) / kSlotsPerBucket<Address>});
      std::memset(views_.back().start, 0, size);
    }
  }

  std::byte* start_probe(const Request<Address>& request) const {
    const bool is_one_table = (Options & kOneTable) != 0;
    const View& view = views_[is_one_table ? 0 : get_partition(request.hash, kTableCount)];
    const std::uint32_t position = is_one_table ? request.hash : request.hash << 16U;
    return view.start +
           (position * view.bucket_count >> 32U) * kSlotsPerBucket<Address> * sizeof(Record);
  }

  static void prefetch_address(const std::byte* address) {
    prefetch_line(address);
    if constexpr ((Options & kPacked) != 0) {
      prefetch_line(address + sizeof(Record) - 1);
    }
  }

  void insert_record(Request<Address> request) {
    auto* home = reinterpret_cast<Record*>(start_probe(request));
    Record* record = home;
    for (; record->value.is_live(); ++record) {
      // Until the lookups start, `last_seen_ms` holds the hash.
      if ((Options & kRobinHood) != 0 &&
          (record->value.last_seen_ms & 0xFFFFU) > (request.hash & 0xFFFFU)) {
        std::swap(record->key, request.key);
        std::swap(record->value.last_seen_ms, request.hash);
      }
    }
    record->key = request.key;
    record->value = {{}, request.hash, RecordState::kReplied, 0, 0, 0};
    if constexpr (kHasHints) {
      home->hints.add_entry(request.hash, record - home);
    }
  }

  template <bool IsFirst>
  bool advance_probe(Probe<Address>& probe) const {
    auto* record = reinterpret_cast<Record*>(probe.address);
    if constexpr (kSlotsPerBucket<Address> == 2) {
      record += static_cast<std::size_t>(!is_same_flow(record->key, probe.request->key));
    }
    if (is_same_flow(record->key, probe.request->key)) [[likely]] {
      probe.value = &record->value;
      return true;
    }
    std::size_t step = 1;
    if constexpr (kHasHints && IsFirst) {
      step = record->get_probe_step(probe.request->hash);
    }
    probe.address = reinterpret_cast<std::byte*>(record + step);
    return false;
  }

 private:
  struct View {
    std::byte* start;
    std::uint64_t bucket_count;
  };
  std::vector<View> views_;
};

template <typename Address>
using ProductLayout = LinearLayout<Address, kHints | kInterleaved>;

/// An upper bound for a separate dense table of hot records: it knows them in advance, and a bit
/// filter of 64 KiB says in which of the two tables a key is.
template <typename Address>
class HotTableLayout : public ProductLayout<Address> {
 public:
  static constexpr bool kInsertsHotFirst = true;

  explicit HotTableLayout(std::byte* memory)
      : ProductLayout<Address>(memory + kHotSlotsPerTable * kTableCount * sizeof(Slot<Address>)),
        hot_table_(memory, kHotSlotsPerTable) {}

  std::byte* start_probe(const Request<Address>& request) const {
    const std::array addresses = {ProductLayout<Address>::start_probe(request),
                                  hot_table_.start_probe(request)};
    return addresses[filter_[request.hash % kFilterSize] ? 1 : 0];
  }

  void insert_record(const Request<Address>& request) {
    if (inserted_count_++ < kHotRecordCount / 4) {
      filter_[request.hash % kFilterSize] = true;
    }
    if (filter_[request.hash % kFilterSize]) {
      hot_table_.insert_record(request);
    } else {
      ProductLayout<Address>::insert_record(request);
    }
  }

 private:
  static constexpr std::size_t kFilterSize = 1U << 19U;
  static constexpr std::size_t kHotSlotsPerTable = 100;

  LinearLayout<Address, kHints | kOneTable> hot_table_;
  std::vector<bool> filter_ = std::vector<bool>(kFilterSize);
  std::uint32_t inserted_count_ = 0;
};

/// Groups of 16 one-byte tags, compared with SIMD. They are in an array of their own, or in the
/// 4 KiB page that holds their records, at an offset that varies to spread them over cache sets.
template <typename Address, bool IsInPage>
class TagLayout {
 public:
  static constexpr bool kInsertsHotFirst = false;

  explicit TagLayout(std::byte* memory) : memory_(memory) {
    std::memset(memory, 0, kSlotCount * (sizeof(Slot<Address>) + 1));
    for (std::size_t slot = 0; IsInPage && slot < kSlotCount; slot += kSlotsPerPage) {
      // Marks the slots that the tags occupy as used.
      std::memset(get_tag_address(slot + slot % 4096 / sizeof(Slot<Address>)), 1,
                  kSlotsPerPage / sizeof(Slot<Address>));
    }
  }

  std::byte* start_probe(const Request<Address>& request) const {
    return get_tag_address(get_home_group(request.hash));
  }
  static void prefetch_address(const std::byte* address) { prefetch_line(address); }

  void insert_record(const Request<Address>& request) {
    std::size_t slot = get_home_group(request.hash);
    while (match_tags(slot, 0) == 0) {
      slot += 16;
    }
    slot += std::countr_zero(match_tags(slot, 0));
    *get_tag_address(slot) = std::byte{get_tag(request.hash)};
    reinterpret_cast<Slot<Address>*>(memory_)[slot].key = request.key;
  }

  /// `state` is the group's first slot, followed by 16 bits for its remaining candidates.
  template <bool IsFirst>
  bool advance_probe(Probe<Address>& probe) const {
    const FlowHash hash = probe.request->hash;
    auto* record = reinterpret_cast<Slot<Address>*>(probe.address);
    if (!IsFirst && is_same_flow(record->key, probe.request->key)) [[likely]] {
      probe.value = &record->value;
      return true;
    }
    std::size_t group = IsFirst ? get_home_group(hash) : probe.state >> 16U;
    std::uint32_t mask = IsFirst ? match_tags(group, get_tag(hash)) : probe.state & 0xFFFFU;
    while (mask == 0) {
      mask = match_tags(group += 16, get_tag(hash));
    }
    probe.address = memory_ + (group + std::countr_zero(mask)) * sizeof(Slot<Address>);
    probe.state = group << 16U | (mask & (mask - 1));
    return false;
  }

 private:
  static constexpr std::size_t kSlotCount = kSlotsPerTable * kTableCount;
  static constexpr std::size_t kSlotsPerPage = 4096 / sizeof(Slot<Address>);

  static std::uint8_t get_tag(FlowHash hash) { return hash | 0x80U; }
  static std::size_t get_home_group(FlowHash hash) {
    return (hash * (kSlotCount / 16 - 2) >> 32U) * 16;
  }
  std::byte* get_tag_address(std::size_t slot) const {
    return memory_ + (IsInPage ? slot / kSlotsPerPage * 4096 + slot % 4096
                               : kSlotCount * sizeof(Slot<Address>) + slot);
  }
  std::uint32_t match_tags(std::size_t group, std::uint8_t tag) const {
    return _mm_movemask_epi8(_mm_cmpeq_epi8(*reinterpret_cast<__m128i*>(get_tag_address(group)),
                                            _mm_set1_epi8(static_cast<char>(tag))));
  }

  std::byte* memory_;
};

template <typename Layout, typename Address>
[[gnu::noinline, gnu::flatten]] void update_batch(const Layout& layout,
                                                  const Request<Address>* requests) {
  constexpr std::size_t kDistance = 64;
  std::array<Probe<Address>, kBatchSize> probes;
  std::array<Probe<Address>*, kBatchSize> unfinished;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    probes[index].request = requests + index;
    probes[index].address = layout.start_probe(requests[index]);
    unfinished[index] = &probes[index];
  }
  const auto run_round = [&]<bool IsFirst>(std::size_t count) {
    for (std::size_t index = 0; index < std::min(count, kDistance); ++index) {
      layout.prefetch_address(unfinished[index]->address);
    }
    std::size_t next_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      if (index + kDistance < count) {
        layout.prefetch_address(unfinished[index + kDistance]->address);
      }
      if (!layout.template advance_probe<IsFirst>(*unfinished[index])) {
        unfinished[next_count++] = unfinished[index];
        if (!IsFirst) {  // A long probe loads three lines at once.
          prefetch_line(unfinished[index]->address + kCacheLineSize);
          prefetch_line(unfinished[index]->address + 2 * kCacheLineSize);
        }
      }
    }
    return next_count;
  };
  for (std::size_t count = run_round.template operator()<true>(kBatchSize); count != 0;) {
    count = run_round.template operator()<false>(count);
  }
  for (const Probe<Address>& probe : probes) {
    prefetch_line(probe.request + kBatchSize);
    update_steady_record(*probe.value, probe.request->is_reversed(), probe.request->sequence, 1);
  }
}

double find_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

/// Nanoseconds per lookup and their ratio to the product's, for each thread and turn.
struct Samples {
  std::vector<double> times;
  std::vector<double> ratios;
};

template <typename Address>
void compare_layouts(std::size_t thread_index, std::barrier<>& barrier, Samples& samples) {
  Arena arena(std::size_t{8} << 30U);
  const FlowHasher hasher(HashKey{7});
  std::mt19937_64 random(std::random_device{}());
  const auto make_request = [&, factor = random() | 1U](std::uint64_t index) {
    Request<Address> request{};
    index = (index + 1) * factor;
    std::memcpy(&request.key, &index, sizeof index);
    request.hash = hasher.compute_hash(request.key);
    return request;
  };
  // The first trace is uniform. The second has 60% on the hot records, with Zipf exponent 0.8.
  std::pmr::vector<Request<Address>> traces(2 * kTurnCount * kTurnLength + kBatchSize, &arena);
  for (std::size_t index = 0; index < traces.size(); ++index) {
    const bool is_hot = index >= kTurnCount * kTurnLength && random() % 10 < 6;
    traces[index] = make_request(is_hot ? std::pow(std::generate_canonical<double, 53>(random), 5) *
                                              kHotRecordCount
                                        : random() % kRecordCount);
  }
  const auto fill_layout = [&](auto& layout) {
    for (std::uint32_t count = 0; count < kRecordCount;) {
      std::array<Request<Address>, 64> requests;
      for (auto& request : requests) {
        request =
            make_request(layout.kInsertsHotFirst ? count++ : count++ * 1'000'003ULL % kRecordCount);
      }
      std::ranges::for_each(requests,
                            [&](auto& request) { prefetch_line(layout.start_probe(request)); });
      std::ranges::for_each(requests, [&](auto& request) { layout.insert_record(request); });
    }
  };
  const auto time_turn = [&](const auto& layout, std::size_t turn) {
    const TimePoint start_time = Clock::now();
    for (std::size_t index = 0; index < kTurnLength; index += kBatchSize) {
      update_batch(layout, &traces[turn * kTurnLength + index]);
    }
    return to_seconds(Clock::now() - start_time) * 1e9 / kTurnLength;
  };
  const auto allocate_tables = [&] {
    return static_cast<std::byte*>(
        arena.allocate((2 * kSlotsPerTable + 128) * kTableCount * sizeof(Slot<Address>), 4096));
  };

  ProductLayout<Address> product(allocate_tables());
  fill_layout(product);
  std::byte* memory = allocate_tables();
  const auto compare_layout = [&](const char* name, auto layout) {
    fill_layout(layout);
    std::string line = fmt::format("{:28}", name);
    for (const std::size_t first_turn : {std::size_t{0}, kTurnCount}) {
      barrier.arrive_and_wait();
      for (std::size_t turn = 0; turn < kTurnCount; ++turn) {
        const double time = time_turn(layout, first_turn + turn);
        samples.times[thread_index * kTurnCount + turn] = time;
        samples.ratios[thread_index * kTurnCount + turn] =
            time / time_turn(product, first_turn + (turn + kTurnCount / 2) % kTurnCount);
      }
      barrier.arrive_and_wait();
      line += fmt::format("  {:5.1f} ns {:.2f}", find_median(samples.times),
                          find_median(samples.ratios));
    }
    if (thread_index == 0) {
      fmt::print("{}\n", line);
    }
  };
  compare_layout("the product's, again", ProductLayout<Address>(memory));
  compare_layout("Robin Hood, no hints", LinearLayout<Address, kRobinHood | kInterleaved>(memory));
  compare_layout("owned and replica apart", LinearLayout<Address, kHints>(memory));
  compare_layout("one table of owned records", LinearLayout<Address, kHints | kOneTable>(memory));
  compare_layout("tag array", TagLayout<Address, false>(memory));
  compare_layout("tags in the page", TagLayout<Address, true>(memory));
  compare_layout("hot records at home",
                 LinearLayout<Address, kHints | kInterleaved | kHotFirst>(memory));
  compare_layout("hot table", HotTableLayout<Address>(memory));
  if constexpr (sizeof(Address) == 16) {
    compare_layout("no hints", LinearLayout<Address, kInterleaved>(memory));
    compare_layout("56-byte records", LinearLayout<Address, kPacked | kInterleaved>(memory));
  }
}

}  // namespace
}  // namespace flowring

int main(int /*argument_count*/, char** arguments) {
  using namespace flowring;
  const int thread_count = std::stoi(arguments[2]);
  std::barrier barrier(thread_count);
  Samples samples{std::vector<double>(thread_count * kTurnCount),
                  std::vector<double>(thread_count * kTurnCount)};
  std::vector<std::jthread> threads;
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back(
        *arguments[1] == '4' ? compare_layouts<Ipv4Address> : compare_layouts<Ipv6Address>, index,
        std::ref(barrier), std::ref(samples));
  }
}
