#include "steering/request_pool.h"

#include <algorithm>
#include <utility>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "packet/packet_kind.h"

namespace flowring {
namespace {

/// The verdicts of a smaller batch are never delayed: its client is not short of time.
constexpr int kMinCoalescedCount = StoredBatch::kCapacity / 4;

/// A deferred reply takes about twice as long, so a batch waits for those only if it has many.
bool awaits_replies(const RequestBatch& batch) {
  const int ignored_count = batch.deferred_count < kMinCoalescedCount ? batch.deferred_count : 0;
  return std::popcount(batch.pending_mask) >= kMinCoalescedCount &&
         std::popcount(batch.pending_mask ^ batch.decided_mask) > ignored_count;
}

void sort_by_time(std::span<std::pair<TimePoint, PendingPacket>> entries) {
  boost::sort::pdqsort_branchless(
      entries.begin(), entries.end(),
      [](const auto& left, const auto& right) { return left.first < right.first; });
}

}  // namespace

static_assert(sizeof(RequestBatch) == 64);

RequestPool::RequestPool(std::size_t packet_capacity, VerdictSink& sessions)
    : sessions_(sessions),
      // Each packet may have a batch of its own, and finished batches remain until the next flush.
      capacity_(std::min<std::size_t>(packet_capacity, PendingPacket::kMaxBatchCount / 2)) {}

PendingPacket RequestPool::allocate_batch(std::size_t packet_count, bool is_ipv6,
                                          const BatchOrigin& origin, std::uint64_t first_number) {
  const PendingPacket first_packet(batches_.allocate_batch(), is_ipv6,
                                   first_number - origin.base_number);
  RequestBatch& batch = get_batch(first_packet);
  batch.origin_index = origins_.acquire_origin(origin);
  batch.pending_mask = make_prefix_mask(packet_count);
  batch.packet_size =
      is_ipv6 ? sizeof(StoredRequest<Ipv6Address>) : sizeof(StoredRequest<Ipv4Address>);
  return first_packet;
}

std::uint64_t RequestPool::find_counted_packets(PendingPacket packet,
                                                std::uint64_t packet_mask) const {
  const PendingPacket first_packet(packet.get_batch_index(), packet.is_ipv6());
  std::uint64_t counted_mask = 0;
  for (; packet_mask != 0; packet_mask &= packet_mask - 1) {
    const std::uint32_t offset = std::countr_zero(packet_mask);
    const PacketKind kind = get_request(first_packet.select_packet(offset, 0)).get_kind();
    counted_mask |= static_cast<std::uint64_t>(is_counted_packet(kind)) << offset;
  }
  return counted_mask;
}

void RequestPool::flush_group(PendingPacket packet, std::uint64_t packet_mask, Verdict verdict) {
  RequestBatch& batch = get_batch(packet);
  sessions_.add_verdicts(
      batch.session_index, batch.batch_id, packet_mask, verdict,
      batch.may_have_uncounted_packets ? find_counted_packets(packet, packet_mask) : packet_mask);
  batch.pending_mask &= ~packet_mask;
  batch.decided_mask &= ~packet_mask;
  batch.other_mask &= ~packet_mask;
}

void RequestPool::flush_batch(PendingPacket packet) {
  RequestBatch& batch = get_batch(packet);
  batch.is_listed = false;
  const auto get_verdict = [&](std::uint64_t mask) {
    return reinterpret_cast<const ShortRequest*>(batch.get_packet_bytes(std::countr_zero(mask)))
        ->verdict;
  };
  while (batch.other_mask != 0) {
    const Verdict verdict = get_verdict(batch.other_mask);
    std::uint64_t packet_mask = 0;
    for (std::uint64_t mask = batch.other_mask; mask != 0; mask &= mask - 1) {
      packet_mask |= get_verdict(mask) == verdict ? mask & -mask : 0;
    }
    flush_group(packet, packet_mask, verdict);
  }
  if (batch.decided_mask != 0) {
    flush_group(packet, batch.decided_mask, RequestBatch::kCommonVerdict);
  }
  if (batch.pending_mask == 0) {
    origins_.release_origin(batch.origin_index);
    batches_.release_batch(packet.get_batch_index());
  } else {
    batches_.compact_if_sparse(batch);
  }
}

TimePoint RequestPool::flush_verdicts(Duration max_age, TimePoint now) {
  refusals_.advance_clock(now);
  if (std::exchange(has_changed_, false) || oldest_kept_time_ <= now - max_age) {
    flush_due_batches(now - max_age);
  }
  return listed_packets_.is_empty() ? TimePoint::max() : oldest_kept_time_ + max_age;
}

[[gnu::flatten, gnu::noinline]] void RequestPool::flush_due_batches(TimePoint due_arrival_time) {
  listed_packets_.erase_if([&](PendingPacket packet) {
    RequestBatch& batch = get_batch(packet);
    if (batch.decided_mask == 0) {
      batch.is_listed = false;
      return true;
    }
    if (batch.session_index >= flushed_times_.size()) [[unlikely]] {
      flushed_times_.resize(batch.session_index + 1, TimePoint::min());
    }
    if (batch.arrival_time > due_arrival_time && awaits_replies(batch)) {
      return false;
    }
    TimePoint& flushed_time = flushed_times_[batch.session_index];
    flushed_time = std::max(flushed_time, batch.arrival_time);
    flushed_batches_.emplace_back(batch.arrival_time, packet);
    return true;
  });
  oldest_kept_time_ = TimePoint::max();
  listed_packets_.erase_if([&](PendingPacket packet) {
    const RequestBatch& batch = get_batch(packet);
    if (batch.arrival_time > flushed_times_[batch.session_index]) {
      oldest_kept_time_ = std::min(oldest_kept_time_, batch.arrival_time);
      return false;
    }
    flushed_batches_.emplace_back(batch.arrival_time, packet);
    return true;
  });
  sort_by_time(flushed_batches_);
  for (const auto& [arrival_time, packet] : flushed_batches_) {
    flushed_times_[get_batch(packet).session_index] = TimePoint::min();
    flush_batch(packet);
  }
  flushed_batches_.clear();
}

std::size_t RequestPool::count_fragment_requests() {
  std::size_t count = 0;
  for (const RequestBatch& batch : get_batches()) {
    for (std::uint64_t mask = batch.pending_mask & ~batch.decided_mask; mask != 0;
         mask &= mask - 1) {
      const auto* request =
          reinterpret_cast<const ShortRequest*>(batch.get_packet_bytes(std::countr_zero(mask)));
      count += request->get_kind() == PacketKind::kFragmentRequest ? 1 : 0;
    }
  }
  return count;
}

void RequestPool::sort_by_arrival_time(std::span<PendingPacket> packets) const {
  // The batches of a backlog are not in the cache, so each is read once.
  std::vector<std::pair<TimePoint, PendingPacket>> entries(packets.size());
  std::transform(packets.begin(), packets.end(), entries.begin(),
                 [&](PendingPacket packet) { return std::pair(get_arrival_time(packet), packet); });
  sort_by_time(entries);
  std::transform(entries.begin(), entries.end(), packets.begin(),
                 [](const auto& entry) { return entry.second; });
}

}  // namespace flowring
