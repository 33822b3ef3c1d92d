// Compares four layouts of a router's steady path. See ../steering-speed.md.
//
// Each carries 2,048 packets per cycle, 70% IPv6 and 60% with a sequence, from descriptors to
// request messages. Three cycles later it marks them as decided. There is no failure handling, no
// verdict group and no link, so the differences bound what each layout can gain.
//
//   g++ -std=c++20 -O2 -march=x86-64-v3 -maes -Isrc -Iinclude journal/experiments/steering_layouts.cpp \
//     src/packet/{flow_hasher*,aes,transport_header,checksum,sctp_header}.cpp

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <vector>

#include "base/fifo.h"
#include "base/prefetch.h"
#include "packet/flow_hasher.h"

using namespace flowring;

constexpr std::size_t kBatchesPerCycle = 32;
constexpr std::size_t kDelay = 3;
constexpr std::size_t kMaxCount = 256;
constexpr std::size_t kBatchCount = kBatchesPerCycle * (kDelay + 1);

struct alignas(64) Batch {
  std::byte* storage;
  std::uint64_t decided_mask;
  std::uint32_t packet_size;
};

struct alignas(64) Columns {
  std::uint32_t count = 0;
  std::uint32_t sequence_count = 0;
  std::uint8_t formats[kMaxCount];
  std::uint16_t offsets[kMaxCount];
  std::uint32_t handles[kMaxCount];
  std::uint32_t sequences[kMaxCount];
  FlowId ids[kMaxCount];
};

struct Router {
  Router(std::size_t link_count, std::size_t partition_count)
      : link_count(link_count), table(partition_count) {
    for (std::size_t index = 0; index < table.size(); ++index) {
      table[index] = index % link_count;
    }
    narrow_table.assign(table.begin(), table.end());
    for (std::size_t index = 0; index < kBatchCount; ++index) {
      batches[index].storage = static_cast<std::byte*>(std::aligned_alloc(64, 64 * 48));
    }
  }

  template <typename Address>
  void find_links(const StoredRequest<Address>* requests, std::uint16_t* links) const {
    const auto look_up = [&](const auto* entries) {
      const std::size_t size = table.size();
      for (std::size_t offset = 0; offset < 64; ++offset) {
        links[offset] = entries[get_partition(requests[offset].id.get_hash(), size)];
      }
    };
    link_count < 255 ? look_up(narrow_table.data()) : look_up(table.data());
  }

  template <typename Address>
  StoredRequest<Address>* hash_batch(const Descriptor<Address>* input, std::uint32_t index) {
    auto* requests = reinterpret_cast<StoredRequest<Address>*>(batches[index].storage);
    batches[index].packet_size = sizeof(*input);
    hasher.make_requests<Address>({input, 64}, requests);
    return requests;
  }

  void copy_output(const void* bytes, std::size_t size) {
    std::memcpy(&output[output_size], bytes, size);
    output_size += size;
  }
  void send_columns(const Columns& columns) {
    copy_output(columns.ids, columns.count * 16);
    copy_output(columns.formats, columns.count);
    copy_output(columns.sequences, columns.sequence_count * 4);
    copy_output(columns.offsets, columns.count * 2);
  }
  /// Gathers `count` requests into one message.
  void send_gathered(const ShortRequest* const* requests, const std::uint16_t* offsets,
                     std::size_t count) {
    alignas(64) std::byte message[kMaxCount * 24];
    std::byte* end = message + count * 17;
    for (std::size_t index = 0; index < count; ++index) {
      const ShortRequest& request = *requests[index];
      const std::uint8_t format = request.format;
      std::memcpy(message + 16 * index, &request.id, 16);
      std::memcpy(end, &request.sequence, 4);
      message[16 * count + index] = std::byte{format};
      end += format & request_format::kHasSequence;
    }
    std::memcpy(end, offsets, 2 * count);
    copy_output(message, end + 2 * count - message);
  }
  void decide_packet(std::uint32_t handle) {
    batches[handle / 64].decided_mask |= std::uint64_t{1} << handle % 64;
  }

  std::size_t link_count;
  std::vector<std::uint16_t> table;
  std::vector<std::uint8_t> narrow_table;
  FlowHasher hasher{HashKey{1}};
  Batch batches[kBatchCount]{};
  std::vector<std::byte> output{1U << 20U};
  std::size_t output_size = 0;
  std::size_t phase = 0;
};

/// The product's layout: links queue handles, and a message is gathered from batch storage.
struct Handles : Router {
  /// A queue that grew would invalidate its slots.
  Handles(std::size_t link_count, std::size_t partition_count)
      : Router(link_count, partition_count) {
    for (Link& link : links) {
      link.handles.extend_back(link_count > 100 ? 64 : 4096);
      link.handles.clear();
    }
  }
  struct alignas(64) Link {
    Fifo<std::uint64_t> handles;
    std::uint32_t sent_count = 0;
    std::uint16_t counts[kDelay + 1]{};
  };

  template <typename Address>
  void route_batch(const Descriptor<Address>* input, std::uint32_t index) {
    std::uint16_t indexes[64];
    find_links(hash_batch(input, index), indexes);
    Link* const all_links = links.data();
    std::uint64_t* slots[64];
    for (std::size_t offset = 0; offset < 64; ++offset) {
      slots[offset] = all_links[indexes[offset]].handles.extend_back(1);
    }
    for (std::uint64_t offset = 0; offset < 64; ++offset) {
      *slots[offset] = (index * 64 + offset) * (1 + (1ULL << 48U));
    }
  }
  void send_requests() {
    for (Link& link : links) {
      const std::span handles = link.handles.get_values().subspan(link.sent_count);
      const ShortRequest* requests[kMaxCount];
      std::uint16_t offsets[kMaxCount];
      for (std::size_t index = 0; index < handles.size(); ++index) {
        const std::uint32_t handle = handles[index];
        const Batch& batch = batches[handle / 64];
        requests[index] =
            reinterpret_cast<const ShortRequest*>(batch.storage + handle % 64 * batch.packet_size);
        prefetch_line(&requests[index]->sequence);
        offsets[index] = handles[index] >> 48U;
      }
      send_gathered(requests, offsets, handles.size());
      link.sent_count += link.counts[phase] = handles.size();
    }
  }
  void apply_replies() {
    for (Link& link : links) {
      for (const std::uint64_t handle : link.handles.get_values().first(link.counts[phase])) {
        decide_packet(handle);
      }
      link.handles.pop_front(link.counts[phase]);
      link.sent_count -= link.counts[phase];
    }
  }

  std::vector<Link> links{link_count};
};

/// No handle per packet: links queue one mask per batch.
struct Masks : Router {
  using Router::Router;
  struct Run {
    std::uint64_t mask;
    std::uint32_t batch_index;
  };
  struct alignas(64) Link {
    Fifo<Run> runs;
    std::uint32_t sent_count = 0;
    std::uint16_t counts[kDelay + 1]{};
  };

  template <typename Address>
  void route_batch(const Descriptor<Address>* input, std::uint32_t index) {
    std::uint16_t indexes[65];
    find_links(hash_batch(input, index), indexes);
    std::size_t count = 0;
    for (std::size_t offset = 0; offset < 64; ++offset) {
      const std::uint16_t link = indexes[offset];
      const std::uint64_t mask = masks[link];
      masks[link] = mask | std::uint64_t{1} << offset;
      indexes[count] = link;
      count += mask == 0;
    }
    for (const std::uint16_t link : std::span(indexes, count)) {
      Run& run = *links[link].runs.extend_back(1);
      run.mask = std::exchange(masks[link], 0);
      run.batch_index = index;
    }
  }
  void send_requests() {
    for (Link& link : links) {
      const std::span runs = link.runs.get_values().subspan(link.sent_count);
      const ShortRequest* requests[kMaxCount];
      std::uint16_t offsets[kMaxCount];
      std::size_t count = 0;
      for (const Run& run : runs) {
        const Batch& batch = batches[run.batch_index];
        for (std::uint64_t mask = run.mask; mask != 0; mask &= mask - 1, ++count) {
          const unsigned offset = std::countr_zero(mask);
          requests[count] =
              reinterpret_cast<const ShortRequest*>(batch.storage + offset * batch.packet_size);
          prefetch_line(&requests[count]->sequence);
          offsets[count] = run.batch_index * 64 + offset;
        }
      }
      send_gathered(requests, offsets, count);
      link.sent_count += link.counts[phase] = runs.size();
    }
  }
  void apply_replies() {
    for (Link& link : links) {
      for (const Run& run : link.runs.get_values().first(link.counts[phase])) {
        batches[run.batch_index].decided_mask |= run.mask;
      }
      link.runs.pop_front(link.counts[phase]);
      link.sent_count -= link.counts[phase];
    }
  }

  std::vector<Link> links{link_count};
  std::uint64_t masks[1024]{};
};

/// Each request goes straight into its link's message. With `kKeepsMessages` that message is the
/// only copy, and a batch keeps only IPv6 remainders. Otherwise a batch keeps whole requests.
template <bool kKeepsMessages>
struct Direct : Router {
  using Router::Router;

  Columns* get_messages() { return &messages[kKeepsMessages ? phase * link_count : 0]; }

  template <typename Address>
  void route_batch(const Descriptor<Address>* input, std::uint32_t index) {
    alignas(64) StoredRequest<Address> scratch[64];
    StoredRequest<Address>* requests = scratch;
    if constexpr (kKeepsMessages) {
      hasher.make_requests<Address>({input, 64}, scratch);
    } else {
      requests = hash_batch(input, index);
    }
    std::uint16_t indexes[64];
    find_links(requests, indexes);
    Columns* const all_messages = get_messages();
    auto* const remainders = reinterpret_cast<KeyRemainder*>(batches[index].storage);
    std::uint32_t positions[64];
    std::uint32_t sequence_positions[64];
    for (std::uint32_t offset = 0; offset < 64; ++offset) {
      Columns& message = all_messages[indexes[offset]];
      positions[offset] = message.count++;
      sequence_positions[offset] = message.sequence_count;
      message.sequence_count += requests[offset].format / request_format::kHasSequence & 1U;
    }
    for (std::uint32_t offset = 0; offset < 64; ++offset) {
      Columns& message = all_messages[indexes[offset]];
      const std::uint32_t position = positions[offset];
      message.handles[position] = message.offsets[position] = index * 64 + offset;
      message.ids[position] = requests[offset].id;
      message.sequences[sequence_positions[offset]] = requests[offset].sequence;
      message.formats[position] = requests[offset].format;
      if constexpr (kKeepsMessages && kIsIpv6<Address>) {
        remainders[offset] = requests[offset].remainder;
      }
    }
  }
  void send_requests() {
    for (std::size_t index = 0; index < link_count; ++index) {
      Columns& message = get_messages()[index];
      send_columns(message);
      if constexpr (!kKeepsMessages) {
        Link& link = links[index];
        std::copy_n(message.handles, message.count, link.handles.extend_back(message.count));
        link.counts[phase] = message.count;
        message.count = message.sequence_count = 0;
      }
    }
  }
  void apply_replies() {
    for (std::size_t index = 0; index < link_count; ++index) {
      Link& link = links[index];
      Columns& message = get_messages()[index];
      for (const std::uint32_t handle : kKeepsMessages
                                            ? std::span(message.handles, message.count)
                                            : link.handles.get_values().first(link.counts[phase])) {
        decide_packet(handle);
      }
      if constexpr (kKeepsMessages) {
        message.count = message.sequence_count = 0;
      } else {
        link.handles.pop_front(link.counts[phase]);
      }
    }
  }

  struct alignas(64) Link {
    Fifo<std::uint32_t> handles;
    std::uint16_t counts[kDelay + 1]{};
  };
  std::vector<Columns> messages{link_count * (kDelay + 1)};
  std::vector<Link> links{link_count};
};

template <typename Address>
std::array<Descriptor<Address>, 64> make_descriptors() {
  std::mt19937 random(1);
  std::array<Descriptor<Address>, 64> descriptors{};
  for (Descriptor<Address>& descriptor : descriptors) {
    descriptor.source_address[0] = random();
    descriptor.source_port = random();
    descriptor.sequence = random() % 10 < 6 ? random() : 0;
  }
  return descriptors;
}

/// Returns ns per packet.
template <typename Layout>
double measure_layout(std::size_t link_count, std::size_t partition_count) {
  constexpr std::size_t kCycleCount = 300;
  Layout router(link_count, partition_count);
  auto ipv4 = make_descriptors<Ipv4Address>();
  auto ipv6 = make_descriptors<Ipv6Address>();
  std::vector<double> times;
  std::uint16_t zone = 0;
  for (std::size_t cycle = 0; cycle < kCycleCount; ++cycle) {
    const auto start_time = std::chrono::steady_clock::now();
    router.phase = cycle % (kDelay + 1);
    router.apply_replies();
    for (std::uint32_t index = 0; index < kBatchesPerCycle; ++index) {
      const std::uint32_t batch_index = router.phase * kBatchesPerCycle + index;
      if (std::exchange(router.batches[batch_index].decided_mask, 0) != UINT64_MAX &&
          cycle > kDelay) {
        std::abort();
      }
      const auto route = [&](auto& descriptors) {
        ++zone;
        for (auto& descriptor : descriptors) {
          descriptor.zone = zone;
        }
        router.route_batch(descriptors.data(), batch_index);
      };
      index < 22 ? route(ipv6) : route(ipv4);
    }
    router.output_size = 0;
    router.send_requests();
    times.push_back((std::chrono::steady_clock::now() - start_time).count() / 2048.0);
  }
  std::ranges::sort(times);
  return times[kCycleCount / 2];
}

int main() {
  std::puts("links partitions: handles, masks, direct, direct without storage; median (range) of 9");
  for (const auto [link_count, partition_count] :
       {std::pair(16, 65536), {48, 65536}, {1000, 65536}, {16, 4096}}) {
    std::vector<double> times[4];
    for (int repeat = 0; repeat < 9; ++repeat) {
      times[0].push_back(measure_layout<Handles>(link_count, partition_count));
      times[1].push_back(measure_layout<Masks>(link_count, partition_count));
      times[2].push_back(measure_layout<Direct<false>>(link_count, partition_count));
      times[3].push_back(measure_layout<Direct<true>>(link_count, partition_count));
    }
    std::printf("%4d %5d:", link_count, partition_count);
    for (std::vector<double>& values : times) {
      std::ranges::sort(values);
      std::printf("  %.1f (%.1f-%.1f)", values[4], values.front(), values.back());
    }
    std::puts("");
  }
}
