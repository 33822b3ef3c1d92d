#include "service/batch_processor.h"

#include <algorithm>

#include "base/prefetch.h"

namespace flowring {
namespace {

constexpr Verdict kSteadyVerdict = make_verdict(Action::kAccept, Reason::kEstablished);

/// A Lookup's tag is its index in `verdicts_`, with this bit if rule 12 may redirect the request.
constexpr std::uint32_t kOldVersionFlag = 1U << 31U;

}  // namespace

bool BatchProcessor::add_batch(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RequestsHeader>();
  if (header == nullptr) {
    return false;
  }
  const Batch batch{message.sender, header, reader.read_array<Ipv6Request>(header->ipv6_count),
                    reader.read_array<Ipv4Request>(header->ipv4_count), request_count_};
  if (reader.is_truncated()) {
    return false;
  }
  batches_.push_back(batch);
  request_count_ += batch.get_request_count();
  return true;
}

std::size_t BatchProcessor::process_batches(RingVersion latest_term, TimePoint now) {
  if (request_count_ != 0) {
    const TimePoint deadline(std::chrono::nanoseconds(batches_.front().header->deadline_ns));
    backlog_.record_cycle(request_count_, deadline, now);
  }
  verdicts_.assign(request_count_, kSteadyVerdict);
  const auto get_verdicts = [&](const Batch& batch) {
    return std::span(verdicts_).subspan(batch.first_index, batch.get_request_count());
  };
  for (const Batch& batch : batches_) {
    if (now > TimePoint(std::chrono::nanoseconds(batch.header->deadline_ns))) {
      std::ranges::fill(get_verdicts(batch), kRedirectReply);
      replies_.count_verdict(kRedirectReply, batch.get_request_count());
      continue;
    }
    const RingVersion version = batch.header->header.ring_version;
    const auto old_version = version < latest_term ? std::optional(version) : std::nullopt;
    add_lookups(batch.ipv6_requests, batch.first_index, old_version);
    add_lookups(batch.ipv4_requests, batch.first_index + batch.header->ipv6_count, old_version);
  }
  process_lookups<Ipv6Address>(now);
  process_lookups<Ipv4Address>(now);
  for (const Batch& batch : batches_) {
    replies_.send_replies(batch.interface_card, batch.header->batch_id, get_verdicts(batch), now);
  }
  batches_.clear();
  return std::exchange(request_count_, 0);
}

template <typename Address>
void BatchProcessor::add_lookups(std::span<const Request<Address>> requests,
                                 std::uint32_t first_tag, std::optional<RingVersion> old_version) {
  Lookups<Address>& lookups = lookups_.get<Address>();
  const TableView<Address>* views = store_.get_views<Address>();
  const std::uint32_t partition_count = store_.get_partition_count();
  lookups.resize(lookups.size() + requests.size(), boost::container::default_init);
  Lookup<Address>* lookup = lookups.data() + lookups.size() - requests.size();
  for (const Request<Address>& request : requests) {
    const PartitionId id = get_partition(request.hash, partition_count);
    prefetch_line(views + id);
    *lookup++ = {&request, views + id, first_tag++};
  }
  if (old_version) [[unlikely]] {
    for (Lookup<Address>& added : std::span(lookup - requests.size(), lookup)) {
      const bool is_stale =
          *old_version < store_.get_term(store_.to_partition(added.request->hash));
      added.tag |= is_stale ? kOldVersionFlag : 0;
    }
  }
}

template <typename Address>
void BatchProcessor::process_lookups(TimePoint now) {
  Lookups<Address>& lookups = lookups_.get<Address>();
  if (lookups.empty()) {
    return;
  }
  const TrackerRules& rules = policy_.get_rules();
  const std::uint8_t generation = rules.policy_generation;
  const std::uint32_t now_ms = to_tick_ms(now);
  const std::array min_timeouts_ms = {
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kUdp),
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kTcp)};
  std::size_t exceptional_count = 0;

  const auto process_lookup = [&](const Lookup<Address>& lookup, Slot<Address>& slot) {
    constexpr std::uint8_t kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    const Request<Address>& request = *lookup.request;
    RecordValue& value = slot.value;
    const auto timeout_index = static_cast<std::size_t>(request.key.protocol == ip_protocol::kTcp);
    if (request.get_kind() == PacketKind::kData &&
        (value.local_flags & kCheckedFlags) == RecordValue::kSteadyFlag &&
        value.policy_generation == generation &&
        now_ms - value.last_seen_ms < min_timeouts_ms[timeout_index] &&
        (lookup.tag & kOldVersionFlag) == 0 && peers_.has_fresh_lease(lookup.table->tags[0], now) &&
        peers_.has_fresh_lease(lookup.table->tags[1], now)) [[likely]] {
      update_steady_record(value, request.is_reversed(), request.sequence, now_ms);
    } else {
      // Later packets of the record must not overtake this one.
      if ((value.local_flags & RecordValue::kSteadyFlag) != 0) {
        value.local_flags &= ~RecordValue::kSteadyFlag;
      }
      lookups[exceptional_count++] = lookup;
    }
  };
  sampler_.sample_lookups<Address>({lookups.data(), lookups.size()});
  run_lookups<Address>({lookups.data(), lookups.size()}, process_lookup);
  execute_lookups<Address>({lookups.data(), exceptional_count}, now);

  const std::size_t steady_count = lookups.size() - exceptional_count;
  replies_.count_verdict(kSteadyVerdict, steady_count);
  policy_.count_rule_hits(policy_.get_established_rule_index(), steady_count);
  lookups.clear();
}

template <typename Address>
void BatchProcessor::execute_lookups(std::span<const Lookup<Address>> lookups, TimePoint now) {
  for (const Lookup<Address>& lookup : lookups) {
    executor_.prefetch_state(*lookup.request);
  }
  const Batch* batch = batches_.data();
  for (const Lookup<Address>& lookup : lookups) {
    const Request<Address>& request = *lookup.request;
    const std::uint32_t index = lookup.tag & ~kOldVersionFlag;
    while (index >= batch->first_index + batch->get_request_count()) {
      ++batch;
    }
    const ReplyTarget target{batch->interface_card, batch->header->batch_id,
                             static_cast<std::uint16_t>(index - batch->first_index),
                             is_counted_packet(request.get_kind())};
    verdicts_[index] =
        executor_.execute_request(request, lookup.table->find_slot(request.key, request.hash),
                                  {target, batch->header->header.ring_version, now}, now);
    replies_.count_verdict(verdicts_[index], target.is_counted ? 1 : 0);
  }
}

}  // namespace flowring
