#include <net/if.h>
#include <rte_ethdev.h>

#include <cstring>
#include <deque>
#include <stdexcept>
#include <thread>

#include <fmt/core.h>

#include "base/prefetch.h"
#include "traffic/bridge/dpdk/checksum_flags.h"
#include "traffic/bridge/dpdk/port_pair.h"
#include "traffic/bridge/dpdk_module.h"
#include "traffic/bridge/transmit_backlog.h"

namespace flowring::bridge {
namespace {

/// A FrameBuffer is the rte_mbuf in which the frame was received.
class alignas(64) DpdkQueue final : public FrameQueue {
 public:
  DpdkQueue(dpdk::PortPair& ports, std::size_t device_index, std::size_t queue_index)
      : input_port_(ports.get_port(device_index).get_id()),
        output_port_(ports.get_port(1 - device_index).get_id()),
        queue_id_(static_cast<std::uint16_t>(queue_index)),
        pool_(*ports.get_pools()[queue_index]) {}

  std::size_t receive_frames(std::span<Frame, kBurstSize> frames, FrameCounts& counts) override {
    std::array<rte_mbuf*, kBurstSize> buffers;
    const std::size_t count = rte_eth_rx_burst(input_port_, queue_id_, buffers.data(), kBurstSize);
    std::size_t frame_count = 0;
    for (rte_mbuf* buffer : std::span(buffers).first(count)) {
      if (rte_pktmbuf_linearize(buffer) != 0) [[unlikely]] {
        counts.add_count(Outcome::kUnsupported);
        rte_pktmbuf_free(buffer);
        continue;
      }
      prefetch_line(rte_pktmbuf_mtod(buffer, const std::byte*));
      frames[frame_count++] = get_frame(reinterpret_cast<FrameBuffer*>(buffer));
    }
    return frame_count;
  }

  void transmit_frames(Fifo<FrameBuffer*>& buffers, FrameCounts& counts) override {
    auto** first_buffer = reinterpret_cast<rte_mbuf**>(buffers.get_values().data());
    const std::size_t offered_count = std::min(buffers.get_size(), kMaxTransmitCount);
    const std::size_t sent_count =
        rte_eth_tx_burst(output_port_, queue_id_, first_buffer, offered_count);
    counts.add_count(Outcome::kForwarded, sent_count);
    backlog_.remove_frames(sent_count);
    std::size_t expired_count = 0;
    if (sent_count < offered_count) [[unlikely]] {
      expired_count = take_expired_count(buffers.get_size() - sent_count);
      rte_pktmbuf_free_bulk(first_buffer + sent_count, expired_count);
      counts.add_count(Outcome::kTransmitError, expired_count);
    } else if (sent_count < buffers.get_size()) [[unlikely]] {
      backlog_.skip_interval(Clock::now());
    }
    buffers.pop_front(sent_count + expired_count);
  }

  void free_frame(FrameBuffer* buffer) override {
    rte_pktmbuf_free(reinterpret_cast<rte_mbuf*>(buffer));
  }

  Frame get_frame(FrameBuffer* frame_buffer) const override {
    const auto* buffer = reinterpret_cast<const rte_mbuf*>(frame_buffer);
    return {frame_buffer,
            {rte_pktmbuf_mtod(buffer, const std::byte*), buffer->data_len},
            pool_.elt_size,
            dpdk::is_checksum_verified(*buffer)};
  }

  // This thread also has the opposite direction's queue, which transmits on the same one.
  void transmit_replies(std::span<const ReplyFrame> replies) override {
    std::array<rte_mbuf*, kBurstSize> buffers;
    std::size_t count = 0;
    for (const ReplyFrame& reply : replies) {
      rte_mbuf* const buffer = rte_pktmbuf_alloc(&pool_);
      if (char* const bytes =
              buffer != nullptr ? rte_pktmbuf_append(buffer, reply.size) : nullptr) {
        std::memcpy(bytes, reply.bytes.data(), reply.size);
        buffers[count++] = buffer;
      } else {
        rte_pktmbuf_free(buffer);
      }
    }
    const std::size_t sent_count = rte_eth_tx_burst(input_port_, queue_id_, buffers.data(), count);
    rte_pktmbuf_free_bulk(buffers.data() + sent_count, count - sent_count);
  }

  void wait_for_frames(std::chrono::milliseconds /*timeout*/) override {
    std::this_thread::sleep_for(kQueuePollInterval);
  }

 private:
  /// Returns how many of the oldest of `waiting_count` frames are to be discarded. The other
  /// direction shares the pool, so a backlog may take only half of it.
  std::size_t take_expired_count(std::size_t waiting_count) {
    const std::size_t excess_count =
        waiting_count - std::min<std::size_t>(waiting_count, pool_.size / 2);
    backlog_.remove_frames(excess_count);
    return excess_count + backlog_.take_expired_count(waiting_count - excess_count, Clock::now());
  }

  std::uint16_t input_port_;
  std::uint16_t output_port_;
  std::uint16_t queue_id_;
  rte_mempool& pool_;
  TransmitBacklog backlog_;
};

class DpdkBackend final : public Backend {
 public:
  explicit DpdkBackend(const BridgeOptions& options) : ports_(options) {
    for (std::size_t queue_index = 0; queue_index < ports_.get_pools().size(); ++queue_index) {
      for (const std::size_t device_index : {0, 1}) {
        assignments_.push_back({queue_index % options.thread_count, device_index,
                                &queues_.emplace_back(ports_, device_index, queue_index)});
      }
    }
  }

  DeviceLink& get_link(std::size_t device_index) override {
    return ports_.get_port(device_index).get_link();
  }

  std::vector<QueueAssignment> get_queues() override { return assignments_; }

  void prepare_thread() override { dpdk::register_thread(); }

  std::uint64_t read_overflow_count(std::size_t device_index) override {
    rte_eth_stats statistics{};
    rte_eth_stats_get(ports_.get_port(device_index).get_id(), &statistics);
    return statistics.imissed;
  }

 private:
  dpdk::PortPair ports_;
  std::deque<DpdkQueue> queues_;
  std::vector<QueueAssignment> assignments_;
};

}  // namespace

Backend* flowring_create_dpdk_backend(const BridgeOptions& options) {
  for (const std::string& name : options.device_names) {
    if (name.starts_with("net_af_packet") && ::if_nametoindex(name.c_str()) == 0) {
      throw std::invalid_argument(fmt::format(
          "device '{}': the net_af_packet driver turns an 802.1ad tag into an 802.1Q tag; name the "
          "kernel device instead, with or without --dpdk",
          name));
    }
  }
  return new DpdkBackend(options);
}

}  // namespace flowring::bridge
