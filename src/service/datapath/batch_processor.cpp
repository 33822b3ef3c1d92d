#include "service/datapath/batch_processor.h"

#include <algorithm>

namespace flowring {
namespace {

constexpr Verdict kSteadyVerdict = make_verdict(Action::kAccept, Reason::kEstablished);

/// Returns a visitor for run_lookups() that applies data packets to steady records. It captures by
/// value, because a store to a record's flags may alias anything that it would read by reference.
auto make_steady_visitor(const TrackerRules& rules, const PeerTable& peers, TimePoint now) {
  const std::uint32_t tcp_timeout_ms =
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kTcp);
  const std::uint32_t other_timeout_ms =
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kUdp);
  const std::uint32_t min_timeout_ms = std::min(tcp_timeout_ms, other_timeout_ms);
  const std::uint32_t now_ms = to_tick_ms(now);
  const std::uint8_t generation = rules.policy_generation;
  const auto has_fresh_leases = peers.make_lease_check(now);
  return [=, &rules](const auto& lookup) {
    constexpr std::uint8_t kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    const auto& request = *lookup.request;
    RecordValue& value = lookup.slot->value;
    bool is_permitted = true;
    if (value.policy_generation != generation) [[unlikely]] {
      // After a policy change, too many packets would leave the steady path.
      is_permitted = (value.local_flags & RecordValue::kSteadyFlag) != 0 &&
                     (rules.is_validated(value) || revalidate_policy(*lookup.slot, rules));
    }
    const std::uint32_t idle_ms = now_ms - value.last_seen_ms;
    if ((value.local_flags & kCheckedFlags) == RecordValue::kSteadyFlag &&
        request.get_kind() == PacketKind::kData && is_permitted &&
        is_steady_sequence(value, request.is_reversed(), request.sequence) &&
        (idle_ms < min_timeout_ms ||
         idle_ms <
             (request.key.protocol == ip_protocol::kTcp ? tcp_timeout_ms : other_timeout_ms)) &&
        has_fresh_leases(lookup.table_tags)) [[likely]] {
      update_steady_record(value, request.is_reversed(), request.sequence, now_ms);
      return true;
    }
    // Later packets of the record must not overtake this one.
    if ((value.local_flags & RecordValue::kSteadyFlag) != 0) {
      value.local_flags &= ~RecordValue::kSteadyFlag;
    }
    return false;
  };
}

}  // namespace

bool BatchProcessor::add_batch(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RequestsHeader>();
  if (header == nullptr) {
    return false;
  }
  Batch batch{message.sender, header, reader.read_array<Ipv6Request>(header->ipv6_count),
              reader.read_array<Ipv4Request>(header->ipv4_count), request_count_};
  if ((header->header.flags & RequestsHeader::kDevicePathsFlag) != 0) {
    batch.device_path_ids = reader.read_array<DevicePathId>(batch.get_request_count());
  }
  if (reader.is_truncated()) {
    return false;
  }
  if ((header->header.flags & RequestsHeader::kBacklogFlag) != 0) [[unlikely]] {
    has_ingress_backlog_ = true;
  }
  batches_.push_back(batch);
  request_count_ += batch.get_request_count();
  return true;
}

std::size_t BatchProcessor::process_batches(RingVersion latest_term, TimePoint now) {
  if (request_count_ != 0) {
    const TimePoint deadline(std::chrono::nanoseconds(batches_.front().header->deadline_ns));
    backlog_.record_cycle(request_count_, batches_.front().interface_card, deadline, now);
  }
  verdicts_.assign(request_count_, kSteadyVerdict);
  const auto get_verdicts = [&](const Batch& batch) {
    return std::span(verdicts_).subspan(batch.first_index, batch.get_request_count());
  };
  for (const Batch& batch : batches_) {
    const bool is_late = now > TimePoint(std::chrono::nanoseconds(batch.header->deadline_ns));
    if (is_late ||
        !fenced_cards_.admit_batch(batch.interface_card, batch.header->header.fence_number)) {
      std::ranges::fill(get_verdicts(batch), is_late ? kLateReply : kRedirectReply);
      replies_.count_verdict(kRedirectReply, batch.get_request_count());
      continue;
    }
    const RingVersion version = batch.header->header.ring_version;
    const auto old_version = version < latest_term ? std::optional(version) : std::nullopt;
    add_lookups(batch.ipv6_requests, batch.first_index, old_version, now);
    add_lookups(batch.ipv4_requests, batch.first_index + batch.header->ipv6_count, old_version,
                now);
  }
  if (request_count_ != 0) {
    answer_steady_lookups(now);
    if (const std::optional<Reason> reason = heavy_addresses_.get_reason(now)) [[unlikely]] {
      refuse_flood_lookups(*reason, now);
    }
    const WriteNumber write_number = peers_.get_sent_item_count();
    execute_lookups(lookups_.ipv6.get_lookups(), write_number, now);
    execute_lookups(lookups_.ipv4.get_lookups(), write_number, now);
    lookups_.ipv6.clear();
    lookups_.ipv4.clear();
  }
  for (const Batch& batch : batches_) {
    replies_.send_replies(batch.interface_card, batch.header->batch_id, get_verdicts(batch), now);
  }
  batches_.clear();
  return std::exchange(request_count_, 0);
}

/// A lookup's tag is its index in `verdicts_`.
template <typename Address>
void BatchProcessor::add_lookups(std::span<const Request<Address>> requests,
                                 std::uint32_t first_tag, std::optional<RingVersion> old_version,
                                 TimePoint now) {
  const std::span added = lookups_.get<Address>().add_requests(
      requests, {store_.get_views<Address>(), store_.get_partition_count()}, first_tag);
  if (old_version) [[unlikely]] {
    for (Lookup<Address>& lookup : added) {
      if (*old_version < store_.get_term(store_.to_partition(lookup.request->hash))) {
        lookup.table_tags = {kNoPeer, kNoPeer};  // Rule 12 may redirect the request.
      }
    }
  }
  if (peers_.has_session_fences(now)) [[unlikely]] {
    const auto may_lack_fence = [&](PeerIndex peer) {
      return peer != kNoPeer && peers_.may_lack_session_fence(peer, now);
    };
    for (Lookup<Address>& lookup : added) {
      if (lookup.request->is_resent() && std::ranges::any_of(lookup.table_tags, may_lack_fence)) {
        lookup.table_tags = {kNoPeer, kNoPeer};  // Rule 15 makes the request a write.
      }
    }
  }
}

/// Leaves the other lookups in `lookups_`, in order.
void BatchProcessor::answer_steady_lookups(TimePoint now) {
  const auto count_lookups = [&] {
    return lookups_.ipv6.get_lookups().size() + lookups_.ipv4.get_lookups().size();
  };
  const std::size_t lookup_count = count_lookups();
  sampler_.sample_lookups(lookups_.ipv6.get_lookups());
  sampler_.sample_lookups(lookups_.ipv4.get_lookups());
  peers_.renew_due_leases(lookup_count, now);
  run_lookups(make_steady_visitor(policy_.get_rules(), peers_, now), lookups_.ipv6, lookups_.ipv4);

  const std::size_t steady_count = lookup_count - count_lookups();
  replies_.count_verdict(kSteadyVerdict, steady_count);
  policy_.count_rule_hits(policy_.get_established_rule_index(), steady_count);
}

/// Leaves the other lookups in `lookups_`, in order. Only a complete owner's view has leases, so an
/// empty slot proves that the connection is not saved.
void BatchProcessor::refuse_flood_lookups(Reason reason, TimePoint now) {
  const Verdict verdict = make_verdict(Action::kRefused, reason);
  const auto has_fresh_leases = peers_.make_lease_check(now);
  std::size_t refused_count = 0;
  const auto refuse_lookup = [&](const auto& lookup) {
    const bool is_refused = lookup.slot->value.state == RecordState::kEmpty &&
                            heavy_addresses_.matches_request(*lookup.request) &&
                            has_fresh_leases(lookup.table_tags);
    if (is_refused) {
      verdicts_[lookup.tag] = verdict;
      ++refused_count;
    }
    return is_refused;
  };
  lookups_.ipv6.visit_lookups(refuse_lookup);
  lookups_.ipv4.visit_lookups(refuse_lookup);
  replies_.count_verdict(verdict, refused_count);
}

template <typename Address>
void BatchProcessor::execute_lookups(std::span<const Lookup<Address>> lookups,
                                     WriteNumber lookup_write_number, TimePoint now) {
  constexpr std::size_t kPrefetchGroupSize = 32;
  const Batch* batch = batches_.data();
  for (std::size_t position = 0; position < lookups.size(); ++position) {
    if (position % kPrefetchGroupSize == 0) {
      for (const Lookup<Address>& later :
           lookups.subspan(position, std::min(kPrefetchGroupSize, lookups.size() - position))) {
        store_.prefetch_partition(store_.to_partition(later.request->hash));
        prefetch_line(later.slot);
        if (position == 0) {
          peers_.prefetch_peer(later.table_tags[0]);
        }
      }
    }
    const Lookup<Address>& lookup = lookups[position];
    const Request<Address>& request = *lookup.request;
    const std::uint32_t index = lookup.tag;
    while (index >= batch->first_index + batch->get_request_count()) {
      ++batch;
    }
    const ReplyTarget target{batch->interface_card, batch->header->batch_id,
                             static_cast<std::uint16_t>(index - batch->first_index),
                             is_counted_packet(request.get_kind())};
    const RequestOrigin origin{
        target, batch->header->header.ring_version, now,
        batch->device_path_ids.empty() ? DevicePathId{0} : batch->device_path_ids[target.index]};
    verdicts_[index] =
        executor_.execute_request(request, lookup.slot, lookup_write_number, origin, now);
    replies_.count_verdict(verdicts_[index], target.is_counted ? 1 : 0);
  }
}

}  // namespace flowring
