#include "service/limits/limiter.h"

#include <cmath>

namespace flowring {

void Limiter::handle_state_change(const StateChange& change) {
  bool has_new_rules = false;
  if (std::exchange(policy_version_, rules_.policy_version) != rules_.policy_version) {
    const Policy& policy = *rules_.policy;
    limits_.set_limits(policy.get_limits());
    has_statements_ = !policy.get_limits().empty() || !policy.get_logs().empty();
    has_had_limits_ |= !policy.get_limits().empty();
    // As in nftables, a change of a set's elements adds no existing connection to a count.
    const auto previous_text = std::exchange(policy_text_, state_.get_active_policy().text);
    has_new_rules = previous_text == nullptr || *previous_text != *policy_text_;
  }
  if (!has_had_limits_) {
    return;
  }
  const std::uint64_t record_limit = store_.get_table_context().get_entry_limit();
  const std::size_t card_count =
      std::max<std::size_t>(count_reachable_service_cards(state_.get_members()), 1);
  // A card that joins or drains would otherwise track ordinary subscribers. The other cards still
  // find those at a limit.
  limits_.set_share(std::max(
      static_cast<double>(store_.get_owned_partition_count()) / store_.get_partition_count(),
      0.5 / static_cast<double>(card_count)));
  rates_.configure(record_limit);
  counter_.configure(record_limit, card_count);
  counter_.handle_state_change(change, state_.get_version());
  rebuilder_.handle_state_change(change.partitions, has_new_rules);
  aggregator_.configure(record_limit);
}

/// Calls `handle_item(const Item&, const ActiveLimit&)`, except for a limit of a replaced policy.
template <typename Item, typename Function>
bool Limiter::handle_items(ByteReader reader, const Function& handle_item) {
  for (const Item& item :
       reader.read_array<Item>(reader.get_remaining_bytes().size() / sizeof(Item))) {
    if (const ActiveLimit* limit = limits_.find_limit(item.limit)) {
      handle_item(item, *limit);
    }
  }
  return reader.get_remaining_bytes().empty();
}

bool Limiter::handle_message(const InboundMessage& message, TimePoint now) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<MessageHeader>();
  switch (header != nullptr ? header->type : MessageType{}) {
    case LimitAlert::kType:
      return handle_items<LimitAlert>(reader, [&](const auto& alert, const auto& /*limit*/) {
        aggregator_.handle_alert(alert, now);
      });
    case LimitPoll::kType:
      return handle_items<LimitPoll>(reader, [&](const auto& poll, const auto& limit) {
        limit.is_count() ? counter_.handle_poll(message.sender, poll, limit, now)
                         : rates_.handle_poll(message.sender, poll, limit, now);
      });
    case LimitReport::kType:
      return handle_items<LimitReport>(reader, [&](const auto& report, const auto& limit) {
        aggregator_.handle_report(message.sender, report, limit, now);
      });
    case LimitDirective::kType:
      return handle_items<LimitDirective>(reader, [&](const auto& directive, const auto& limit) {
        limit.is_count() ? counter_.handle_directive(directive, limit, now)
                         : rates_.handle_directive(directive, limit, now);
      });
    default:
      return false;
  }
}

TimePoint Limiter::process_limit_timeouts(TimePoint now) {
  last_cycle_time_ = now;
  // The elements of a braced list are evaluated in order.
  return std::min({rates_.erase_expired(now), counter_.erase_expired(now),
                   aggregator_.process_timeouts(now), outbox_.flush_items(now)});
}

/// The subscribers with the most packets are the likeliest to come first in a window.
void Limiter::record_excess(const ReachedLimit& reached) {
  constexpr std::size_t kMaxListedCount = 64;
  if (!reached.limit->has_key()) {
    return;
  }
  ++exceeded_packet_count_;
  if (excesses_.size() < kMaxListedCount || excesses_.contains(reached.subscriber)) {
    ++excesses_.try_emplace(reached.subscriber, Excess{reached.limit->id, reached.key, 0})
          .first->second.packet_count;
  }
}

void Limiter::fill_statistics(CardStatistics& statistics) {
  constexpr double kWindowSeconds = 2;
  if (const double elapsed_seconds = statistics.clock_seconds - window_start_seconds_;
      elapsed_seconds >= kWindowSeconds) {
    excess_rates_.clear();
    for (const auto& [id, excess] : excesses_) {
      if (const ActiveLimit* limit = limits_.find_limit(excess.limit)) {
        excess_rates_[format_subscriber(limit->definition, excess.key)] =
            static_cast<std::uint64_t>(
                std::ceil(static_cast<double>(excess.packet_count) / elapsed_seconds));
      }
    }
    excesses_.clear();
    window_start_seconds_ = statistics.clock_seconds;
  }
  if (!statistics.is_detailed || !has_had_limits_) {
    return;
  }
  statistics.limited_subscribers = excess_rates_;
  statistics.counters.insert({
      {"limited_packet_count", exceeded_packet_count_},
      {"limit_round_count", aggregator_.get_round_count()},
      {"limit_overflow_count", rates_.get_overflow_count() + counter_.get_overflow_count() +
                                   aggregator_.get_overflow_count()},
  });
  statistics.gauges.insert({
      {"limited_subscriber_count", aggregator_.count_limited_subscribers(last_cycle_time_)},
      {"tracked_subscriber_count", rates_.get_tracked_count() + counter_.get_tracked_count()},
      {"indexed_connection_count", counter_.get_reference_count()},
  });
}

}  // namespace flowring
