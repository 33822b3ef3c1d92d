#include "frames/frame_environment.h"

#include <rte_ethdev.h>
#include <sched.h>

#include "frames/frame_checker.h"
#include "traffic/generator/process_environment.h"
#include "traffic/generator/random.h"

namespace flowring::frames {
namespace {

constexpr std::size_t kBurstSize = 256;
/// Beyond this many frames that await room in a transmit queue, submit() takes nothing.
constexpr std::size_t kMaxBacklogSize = 1024;
constexpr std::uint64_t kMaxReportedErrorCount = 10;

bool is_subscriber(const Ipv4Address& address) { return address[0] == 100; }
bool is_subscriber(const Ipv6Address& address) { return address[4] >> 4U == 1; }

class FrameEnvironment final : public generator::ProcessEnvironment {
 public:
  FrameEnvironment(bridge::dpdk::PortPair& ports, bool has_policy,
                   const generator::WorkerContext& context)
      : ProcessEnvironment(context),
        ports_(ports),
        worker_index_(context.config.worker_index),
        worker_count_(context.options.worker_count),
        is_pinned_(!context.config.cpus.empty()),
        random_(context.options.seed + worker_index_),
        checker_(has_policy) {
    receive_frames();  // A memif queue has no buffers until it is polled.
  }

  std::size_t get_ingress_count() override { return 2; }
  void announce_batch(const generator::PacketBatch& batch) override { batch_ = &batch; }

  std::size_t submit(std::size_t /*ingress_index*/, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return queue_frames(descriptors, first_packet_id);
  }
  std::size_t submit(std::size_t /*ingress_index*/, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return queue_frames(descriptors, first_packet_id);
  }

  std::size_t receive_results(std::span<ResultGroup> results, Duration /*max_wait*/) override {
    for (const std::size_t device_index : {0, 1}) {
      transmit_frames(device_index);
    }
    receive_frames();
    checker_.expire_frames(Clock::now());
    Fifo<ResultGroup>& groups = checker_.get_results();
    const std::size_t count = std::min(results.size(), groups.get_size());
    std::copy_n(groups.get_values().begin(), count, results.begin());
    groups.pop_front(count);
    if (count == 0 && !is_pinned_) {
      sched_yield();
    }
    return count;
  }

 private:
  struct Device {
    /// The frames since the last transmission, by address family.
    std::array<Fifo<rte_mbuf*>, 2> new_frames;
    Fifo<rte_mbuf*> backlog;
  };

  template <typename Address>
  std::size_t queue_frames(std::span<const Descriptor<Address>> descriptors,
                           std::uint64_t packet_id) {
    std::array<rte_mbuf*, generator::PacketBatch::kCapacity> buffers;
    if (devices_[0].backlog.get_size() + devices_[1].backlog.get_size() > kMaxBacklogSize ||
        rte_pktmbuf_alloc_bulk(ports_.get_pools()[worker_index_], buffers.data(),
                               descriptors.size()) != 0) {
      return 0;
    }
    for (std::size_t index = 0; index < descriptors.size(); ++index, ++packet_id) {
      const std::size_t device_index = is_subscriber(descriptors[index].source_address) ? 0 : 1;
      const Verdict verdict = get_expected_verdict(batch_->get_packet(packet_id % buffers.size()));
      const ByteSpan bytes =
          checker_.add_frame(descriptors[index], device_index, {packet_id, verdict});
      std::memcpy(rte_pktmbuf_mtod(buffers[index], void*), bytes.data(), bytes.size());
      buffers[index]->pkt_len = buffers[index]->data_len = bytes.size();
      devices_[device_index].new_frames[sizeof(Address) == 4 ? 0 : 1].push_back(buffers[index]);
    }
    return descriptors.size();
  }

  void transmit_frames(std::size_t device_index) {
    auto& [new_frames, backlog] = devices_[device_index];
    // The generator makes bursts of one family, which would make a firewall's branches predictable.
    for (std::size_t count = new_frames[0].get_size() + new_frames[1].get_size(); count > 0;
         --count) {
      Fifo<rte_mbuf*>& frames =
          new_frames[random_.draw_below(count) < new_frames[0].get_size() ? 0 : 1];
      backlog.push_back(frames.get_values().front());
      frames.pop_front(1);
    }
    if (!backlog.is_empty()) {
      backlog.pop_front(rte_eth_tx_burst(ports_.get_port(device_index).get_id(), worker_index_,
                                         backlog.get_values().data(), backlog.get_size()));
    }
  }

  void receive_frames() {
    for (std::size_t index = worker_index_; index < ports_.get_pools().size();
         index += worker_count_) {
      for (const std::size_t device_index : {0, 1}) {
        while (receive_burst(device_index, index) == kBurstSize) {
        }
      }
    }
  }

  std::size_t receive_burst(std::size_t device_index, std::size_t queue_index) {
    std::array<rte_mbuf*, kBurstSize> buffers;
    const std::size_t count = rte_eth_rx_burst(ports_.get_port(device_index).get_id(), queue_index,
                                               buffers.data(), buffers.size());
    for (rte_mbuf* buffer : std::span(buffers).first(count)) {
      const std::string_view error = checker_.check_frame(
          {rte_pktmbuf_mtod(buffer, const std::byte*), buffer->data_len}, device_index);
      if (!error.empty() && ++error_count_ <= kMaxReportedErrorCount) {
        report_wrong_verdict(error);
      }
    }
    rte_pktmbuf_free_bulk(buffers.data(), count);
    return count;
  }

  bridge::dpdk::PortPair& ports_;
  std::uint32_t worker_index_;
  std::uint32_t worker_count_;
  bool is_pinned_;
  generator::Random random_;
  const generator::PacketBatch* batch_ = nullptr;
  FrameChecker checker_;
  std::array<Device, 2> devices_;
  std::uint64_t error_count_ = 0;
};

}  // namespace

std::unique_ptr<generator::Environment> create_frame_environment(
    bridge::dpdk::PortPair& ports, bool has_policy, const generator::WorkerContext& context) {
  return std::make_unique<FrameEnvironment>(ports, has_policy, context);
}

}  // namespace flowring::frames
