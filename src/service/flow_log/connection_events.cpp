#include "service/flow_log/connection_events.h"

#include "conntrack/connection_phase.h"
#include "conntrack/protocol_state.h"
#include "service/inspection/remaining_time.h"

namespace flowring {
namespace {

/// Returns why a packet would treat the connection as over, or kNone.
template <typename Address>
EndReason find_end_reason(const Partition& partition, Entry<Address> entry,
                          const TrackerRules& rules, TimePoint now) {
  const RecordValue& value = entry.value;
  if (entry.key.protocol == ip_protocol::kTcp) {
    const bool has_both_fins =
        (value.shared_flags & tcp_flags::kFinSeenPair) == tcp_flags::kFinSeenPair;
    if (is_aborted(value) ||
        (value.state == RecordState::kClosed && !is_open_after_reset(value) && !has_both_fins)) {
      return EndReason::kReset;
    }
    if (is_fully_closed(value)) {
      return EndReason::kClosed;
    }
  } else if (get_phase(value) == ConnectionPhase::kClosed) {
    return EndReason::kClosed;
  }
  if (has_entry_expired(partition, entry.key, value, rules, now)) {
    return EndReason::kTimeout;
  }
  return revalidate_policy(entry, rules) ? EndReason::kNone : EndReason::kPolicy;
}

}  // namespace

void ConnectionEvents::set_event_mask(Listener& listener, std::uint8_t event_mask) {
  std::erase_if(listeners_, [&](const auto& entry) { return entry.first == &listener; });
  if (event_mask != 0) {
    listeners_.emplace_back(&listener, event_mask);
  }
  event_mask_ = 0;
  for (const auto& entry : listeners_) {
    event_mask_ |= entry.second;
  }
  update_subscription();
}

void ConnectionEvents::set_next_observer(WriteObserver* observer) {
  next_observer_ = observer;
  update_subscription();
}

void ConnectionEvents::update_subscription() {
  replicator_.set_observer(listeners_.empty() ? next_observer_ : this);
}

void ConnectionEvents::observe_write(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                                     const RecordValue& value, bool is_new_record, TimePoint now) {
  if (next_observer_ != nullptr) {
    next_observer_->observe_write(header, is_ipv6, slot, value, is_new_record, now);
  }
  if (header.is_repairing) [[unlikely]] {
    report_early_write(store_.get_partition(header), is_ipv6, slot);
  }
  // Saves the flow log from loading the partition and decrypting the key for most writes.
  const bool may_end = slot.value.is_live() && (is_new_record || !value.is_live());
  if (may_end || event_mask_ != static_cast<std::uint8_t>(RecordEvent::kDestroy)) {
    Partition& partition = store_.get_partition(header);
    partition.get_table(is_ipv6).read_entry(slot, [&](const auto& previous) {
      publish_events(partition, slot, previous, value, is_new_record, now);
    });
  }
}

void ConnectionEvents::report_early_write(Partition& partition, bool is_ipv6,
                                          const Slot& slot) const {
  const RecordTable& table = partition.get_table(is_ipv6);
  if (!partition.is_backfill_sent() && !table.is_marked(slot)) {
    const RecordSummary summary = table.read_entry(
        slot, [&](const auto& entry) { return summarize_record(entry, *rules_.timeouts); });
    for (const auto& entry : listeners_) {
      entry.first->handle_early_write(partition, summary);
    }
  }
}

template <typename Address>
void ConnectionEvents::publish_events(Partition& partition, const Slot& slot,
                                      const Entry<Address>& previous, const RecordValue& value,
                                      bool is_new_record, TimePoint now) const {
  const auto publish_event = [&](RecordEvent kind, const Entry<Address>& entry, EndReason reason) {
    ConnectionEvent event{partition, partition.get_table(kIsIpv6<Address>), slot,
                          summarize_record(entry, *rules_.timeouts), reason};
    event.summary.timeout_s = find_remaining_s(partition, entry, rules_, now).value_or(0);
    event.summary.event = kind;
    for (const auto& [listener, event_mask] : listeners_) {
      if ((event_mask & static_cast<std::uint8_t>(kind)) != 0) {
        listener->handle_event(event, now);
      }
    }
  };
  bool continues = is_connection(previous.value.state);
  if (continues && (is_new_record || !value.is_live())) {
    const EndReason reason = find_end_reason(partition, previous, rules_, now);
    // A load also writes a new record for a later state of the same connection.
    continues = reason == EndReason::kNone && value.is_live() && value.is_listed() &&
                previous.value.is_origin_reversed() == value.is_origin_reversed() &&
                (value.is_reply_seen() || !previous.value.is_reply_seen());
    if (!continues) {
      const EndReason cause = value.is_live() ? EndReason::kReplaced : EndReason::kDeleted;
      publish_event(RecordEvent::kDestroy, previous, reason != EndReason::kNone ? reason : cause);
    }
  }
  if (!is_connection(value.state)) {
    return;
  }
  if (!continues) {
    publish_event(RecordEvent::kNew, {previous.key, value}, EndReason::kNone);
  } else if (value.state != previous.value.state ||
             value.is_reply_seen() != previous.value.is_reply_seen()) {
    publish_event(RecordEvent::kUpdate, {previous.key, value}, EndReason::kNone);
  }
}

}  // namespace flowring
