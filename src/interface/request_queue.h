#pragma once

#include <algorithm>
#include <span>

#include "base/fifo.h"
#include "interface/request_pool.h"

namespace flowring {

/// The unsent packets of one link and address family, with their requests in wire format.
template <typename Address>
class RequestQueue {
 public:
  std::size_t get_size() const { return packets_.get_size(); }
  std::span<const PendingPacket> get_packets() { return packets_.get_values(); }
  ByteSpan get_request_bytes(std::size_t count) {
    return std::as_bytes(requests_.get_values().first(count));
  }

  [[gnu::always_inline]] void push_packet(PendingPacket packet, const Request<Address>& request) {
    packets_.push_back(packet);
    requests_.push_back(request);
  }

  void pop_packets(std::size_t count) {
    packets_.pop_front(count);
    requests_.pop_front(count);
  }

  /// Removes the packets for which `filter` returns true.
  template <typename Filter>
  void take_packets(const Filter& filter) {
    const auto packets = packets_.get_values();
    const auto requests = requests_.get_values();
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < packets.size(); ++index) {
      if (!filter(packets[index]) && kept_count++ != index) {
        packets[kept_count - 1] = packets[index];
        requests[kept_count - 1] = requests[index];
      }
    }
    packets_.pop_back(packets.size() - kept_count);
    requests_.pop_back(packets.size() - kept_count);
  }

  void sort_by_arrival_time(const RequestPool& pool) {
    const auto packets = packets_.get_values();
    pool.sort_by_arrival_time(packets);
    std::transform(packets.begin(), packets.end(), requests_.get_values().begin(),
                   [&](PendingPacket packet) { return pool.get_request<Address>(packet); });
  }

 private:
  Fifo<PendingPacket> packets_;
  Fifo<Request<Address>> requests_;
};

}  // namespace flowring
