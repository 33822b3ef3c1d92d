#include "service/datapath/batch_processor.h"

#include <algorithm>

namespace flowring {
namespace {

constexpr Verdict kSteadyVerdict = make_verdict(Action::kAccept, Reason::kEstablished);

/// The lookups whose cache misses overlap in a stage after the steady one.
constexpr std::size_t kPrefetchGroupSize = 32;

/// Returns a visitor for run_lookups() that applies data packets to steady records. It captures by
/// value, because a store to a record's flags may alias anything that it would read by reference.
/// A record that it rejects stays steady only if it awaits revalidation.
auto make_steady_visitor(const TrackerRules& rules, const PeerTable& peers, TimePoint now) {
  const std::uint32_t tcp_timeout_ms =
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kTcp);
  const std::uint32_t other_timeout_ms =
      get_min_steady_timeout_ms(*rules.timeouts, ip_protocol::kUdp);
  const std::uint32_t min_timeout_ms = std::min(tcp_timeout_ms, other_timeout_ms);
  const std::uint32_t now_ms = to_tick_ms(now);
  const std::uint8_t generation = rules.policy_generation;
  const auto has_fresh_leases = peers.make_lease_check(now);
  return [=, &rules](const Lookup& lookup) {
    constexpr std::uint8_t kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    RecordValue& value = lookup.slot->value;
    const bool is_reversed = lookup.is_reversed();
    const std::uint32_t sequence = lookup.sequence;
    const std::uint32_t idle_ms = now_ms - value.last_seen_ms;
    if ((value.local_flags & kCheckedFlags) == RecordValue::kSteadyFlag &&
        (lookup.flags & FlowKey<Ipv4Address>::kKindMask) == 0 &&
        is_steady_sequence(value, is_reversed, sequence) &&
        (idle_ms < min_timeout_ms ||
         idle_ms <
             (value.state == RecordState::kEstablished ? tcp_timeout_ms : other_timeout_ms)) &&
        has_fresh_leases(lookup.table_tags)) [[likely]] {
      if (value.policy_generation != generation && !rules.is_validated(value)) [[unlikely]] {
        return false;
      }
      update_steady_record(value, is_reversed, sequence, now_ms);
      return true;
    }
    // Later packets of the record must not overtake this one.
    if ((value.local_flags & RecordValue::kSteadyFlag) != 0) {
      value.local_flags &= ~RecordValue::kSteadyFlag;
    }
    return false;
  };
}

bool awaits_revalidation(const Lookup& lookup) {
  return (lookup.slot->value.local_flags & RecordValue::kSteadyFlag) != 0;
}

}  // namespace

bool BatchProcessor::add_batch(const InboundMessage& message, TimePoint now) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RequestsHeader>();
  if (header == nullptr) {
    return false;
  }
  const std::optional<RequestColumns> requests = read_request_columns(reader, header->count);
  if (!requests) {
    return false;
  }
  Batch batch{message.sender, header, *requests, request_count_};
  if ((header->header.flags & RequestsHeader::kDevicePathsFlag) != 0) {
    batch.device_path_ids = reader.read_array<DevicePathId>(batch.get_request_count());
  }
  if (reader.is_truncated()) {
    return false;
  }
  if ((header->header.flags & RequestsHeader::kBacklogFlag) != 0) [[unlikely]] {
    backlog_.get_queue_delay().record_standing_queue(now);
  }
  batches_.push_back(batch);
  request_count_ += batch.get_request_count();
  return true;
}

void BatchProcessor::process_batches(RingVersion latest_term, TimePoint now) {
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
    add_lookups(batch, latest_term, now);
  }
  if (request_count_ != 0) {
    answer_steady_lookups(now);
    restore_keys();
    if (const std::optional<Reason> reason = heavy_addresses_.get_reason(now)) [[unlikely]] {
      refuse_flood_lookups(ipv6_lookups_, *reason, now);
      refuse_flood_lookups(ipv4_lookups_, *reason, now);
    }
    const WriteNumber write_number = peers_.get_sent_item_count();
    execute_lookups(ipv6_lookups_, write_number, now);
    execute_lookups(ipv4_lookups_, write_number, now);
  }
  for (const Batch& batch : batches_) {
    replies_.send_replies(batch.interface_card, batch.header->batch_id, get_verdicts(batch), now);
  }
  batches_.clear();
  request_count_ = 0;
}

/// A lookup's tag is its index in `verdicts_`.
void BatchProcessor::add_lookups(const Batch& batch, RingVersion latest_term, TimePoint now) {
  const std::span added =
      lookups_.add_requests(batch.requests, store_.get_views(), batch.first_index);
  if (const RingVersion version = batch.header->header.ring_version; version < latest_term)
      [[unlikely]] {
    for (Lookup& lookup : added) {
      if (version < store_.get_term(store_.to_partition(*lookup.id))) {
        lookup.table_tags = {kNoPeer, kNoPeer};  // Rule 12 may redirect the request.
      }
    }
  }
  if (peers_.has_session_fences(now)) [[unlikely]] {
    const auto may_lack_fence = [&](PeerIndex peer) {
      return peer != kNoPeer && peers_.may_lack_session_fence(peer, now);
    };
    for (Lookup& lookup : added) {
      if (lookup.is_resent() && std::ranges::any_of(lookup.table_tags, may_lack_fence)) {
        lookup.table_tags = {kNoPeer, kNoPeer};  // Rule 15 makes the request a write.
      }
    }
  }
}

/// Leaves the other lookups in `lookups_`, in order.
void BatchProcessor::answer_steady_lookups(TimePoint now) {
  const std::size_t lookup_count = lookups_.get_lookups().size();
  sampler_.sample_lookups(lookups_.get_lookups());
  peers_.renew_due_leases(lookup_count, now);
  lookups_.run_lookups(make_steady_visitor(policy_.get_rules(), peers_, now));
  if (std::ranges::any_of(lookups_.get_lookups(), awaits_revalidation)) [[unlikely]] {
    revalidate_lookups(now);
  }

  const std::size_t steady_count = lookup_count - lookups_.get_lookups().size();
  replies_.count_verdict(kSteadyVerdict, steady_count);
  policy_.count_rule_hits(policy_.get_established_rule_index(), steady_count);
}

/// Prefetches a group's remainders if it starts at `first_index`.
inline void BatchProcessor::prefetch_keys(std::size_t first_index) const {
  if (first_index % kPrefetchGroupSize != 0) {
    return;
  }
  const std::span lookups = lookups_.get_lookups().subspan(first_index);
  for (const Lookup& lookup : lookups.first(std::min(lookups.size(), kPrefetchGroupSize))) {
    if (lookup.is_ipv6 && !lookup.slot->is_empty()) {
      store_.get_view(*lookup.id, true).prefetch_remainder(*lookup.slot);
    }
  }
}

/// After a policy change, too many packets would leave the steady path.
void BatchProcessor::revalidate_lookups(TimePoint now) {
  std::size_t index = 0;
  for (const Lookup& lookup : lookups_.get_lookups()) {
    prefetch_keys(index++);
    if (awaits_revalidation(lookup)) {
      Partition& partition = *store_.find_partition(store_.to_partition(*lookup.id));
      revalidate_slot(partition.get_table(lookup.is_ipv6), *lookup.slot, policy_.get_rules());
    }
  }
  lookups_.visit_lookups(make_steady_visitor(policy_.get_rules(), peers_, now));
}

/// Moves the lookups to those of their family. It precedes the writes, which move remainders.
void BatchProcessor::restore_keys() {
  std::size_t index = 0;
  for (const Lookup& lookup : lookups_.get_lookups()) {
    prefetch_keys(index++);
    if (lookup.is_ipv6) {
      restore_key(lookup, ipv6_lookups_);
    } else {
      restore_key(lookup, ipv4_lookups_);
    }
  }
  lookups_.clear();
}

template <typename Address>
inline void BatchProcessor::restore_key(const Lookup& lookup, KeyedLookups<Address>& output) {
  const KeyRemainder* remainder = lookup.find_remainder();
  if (kIsIpv6<Address> && remainder == nullptr && !lookup.slot->is_empty()) {
    remainder = store_.get_view(*lookup.id, true).get_remainder(*lookup.slot);
  }
  KeyedLookup<Address>& keyed = *output.extend_back(1);
  keyed.has_key = !kIsIpv6<Address> || remainder != nullptr;
  if (keyed.has_key) {
    keyed.request.key =
        store_.get_table_context().get_hasher().restore_key<Address>(*lookup.id, remainder);
  }
  keyed.request.key.flags = lookup.flags;
  keyed.request.id = *lookup.id;
  keyed.request.sequence = lookup.sequence;
  keyed.slot = lookup.slot;
  keyed.index = lookup.tag;
  keyed.replica = lookup.table_tags[0];
}

/// Leaves the other lookups, in order. Only a complete owner's view has leases, so an empty slot
/// proves that the connection is not saved.
template <typename Address>
void BatchProcessor::refuse_flood_lookups(KeyedLookups<Address>& lookups, Reason reason,
                                          TimePoint now) {
  const Verdict verdict = make_verdict(Action::kRefused, reason);
  const auto has_fresh_leases = peers_.make_lease_check(now);
  const std::size_t lookup_count = lookups.get_size();
  lookups.erase_if([&](const KeyedLookup<Address>& lookup) {
    const bool is_refused =
        lookup.has_key && lookup.slot->is_empty() &&
        heavy_addresses_.matches_request(lookup.request) &&
        has_fresh_leases(store_.get_view(lookup.request.id, kIsIpv6<Address>).tags);
    if (is_refused) {
      executor_.get_refusal_sampler().record_refusal(lookup.request);
      verdicts_[lookup.index] = verdict;
    }
    return is_refused;
  });
  replies_.count_verdict(verdict, lookup_count - lookups.get_size());
}

template <typename Address>
void BatchProcessor::execute_lookups(KeyedLookups<Address>& keyed_lookups,
                                     WriteNumber lookup_write_number, TimePoint now) {
  const std::span lookups = keyed_lookups.get_values();
  const Batch* batch = batches_.data();
  for (std::size_t position = 0; position < lookups.size(); ++position) {
    if (position % kPrefetchGroupSize == 0) {
      for (const KeyedLookup<Address>& later :
           lookups.subspan(position, std::min(kPrefetchGroupSize, lookups.size() - position))) {
        store_.prefetch_partition(store_.to_partition(later.request.id));
        prefetch_line(later.slot);
        if constexpr (kIsIpv6<Address>) {
          store_.get_view(later.request.id, true).prefetch_remainder(*later.slot);
        }
        if (position == 0) {
          peers_.prefetch_peer(later.replica);
        }
      }
    }
    const KeyedLookup<Address>& lookup = lookups[position];
    const Request<Address>& request = lookup.request;
    const std::uint32_t index = lookup.index;
    while (index >= batch->first_index + batch->get_request_count()) {
      ++batch;
    }
    const ReplyTarget target{batch->interface_card, batch->header->batch_id,
                             static_cast<std::uint16_t>(index - batch->first_index),
                             is_counted_packet(request.get_kind())};
    const RequestOrigin origin{
        target, batch->header->header.ring_version, now,
        batch->device_path_ids.empty() ? DevicePathId{0} : batch->device_path_ids[target.index]};
    if (lookup.has_key) [[likely]] {
      verdicts_[index] =
          executor_.execute_request(request, lookup.slot, lookup_write_number, origin, now);
    } else if constexpr (kIsIpv6<Address>) {
      verdicts_[index] = executor_.execute_unkeyed_request(request, origin, now);
    }
    replies_.count_verdict(verdicts_[index], target.is_counted ? 1 : 0);
  }
  keyed_lookups.pop_front(lookups.size());
}

}  // namespace flowring
