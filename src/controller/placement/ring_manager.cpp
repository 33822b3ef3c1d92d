#include "controller/placement/ring_manager.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <fmt/core.h>

#include "cluster/log_codec.h"
#include "controller/placement/target_map.h"
#include "ring/planner.h"

namespace flowring {
namespace {

/// Packets wait until both of their cards have an entry, and cards that wait fetch it from each
/// other. So a plan is committed in parts of about one message. See journal/decisions/scale-out.md.
constexpr std::size_t kMaxTokenChangeCount = 2048;
/// Marks the tokens of an incomplete plan as stale.
constexpr std::uint64_t kPartialInputHash = 0;

/// Returns `current` with its first kMaxTokenChangeCount differences from `planned` resolved.
std::vector<Token> advance_tokens(const std::vector<Token>& current,
                                  const std::vector<Token>& planned) {
  constexpr PartitionId kNoPosition = std::numeric_limits<PartitionId>::max();
  auto old_token = current.begin();
  auto new_token = planned.begin();
  for (std::size_t change_count = 0; change_count < kMaxTokenChangeCount &&
                                     (old_token != current.end() || new_token != planned.end());) {
    const PartitionId position =
        std::min(old_token != current.end() ? old_token->position : kNoPosition,
                 new_token != planned.end() ? new_token->position : kNoPosition);
    const bool has_old = old_token != current.end() && old_token->position == position;
    const bool has_new = new_token != planned.end() && new_token->position == position;
    change_count += has_old && has_new && *old_token == *new_token ? 0 : 1;
    old_token += has_old ? 1 : 0;
    new_token += has_new ? 1 : 0;
  }
  std::vector<Token> tokens(planned.begin(), new_token);
  tokens.insert(tokens.end(), old_token, current.end());
  return tokens;
}

std::uint64_t compute_input_hash(std::vector<RingCard> cards, const Settings& settings) {
  std::sort(cards.begin(), cards.end(),
            [](const RingCard& left, const RingCard& right) { return left.id < right.id; });
  std::string text = std::to_string(settings.virtual_node_count);
  for (const RingCard& card : cards) {
    text += fmt::format("\n{} {} {}", card.id, card.weight, card.host);
    // The stored hash of a cluster without failure domains stays valid.
    text += card.failure_domain == card.host ? "" : " " + card.failure_domain;
  }
  return compute_stable_hash(text);
}

PlannerOptions make_planner_options(const Settings& settings, std::uint32_t partition_count) {
  return {.partition_count = partition_count, .virtual_node_count = settings.virtual_node_count};
}

double get_max_record_excess(const Settings& settings) {
  return settings.max_load_shift_percent / 100.0;
}

}  // namespace

void RingManager::update_inputs() {
  if (std::exchange(input_version_, state_.get_version()) == state_.get_version()) {
    return;
  }
  const std::vector<Token>& tokens = state_.get_tokens();
  active_cards_.clear();
  std::vector<RingCard> dead_cards;
  for (const Member& card : list_service_cards(state_.get_member_table())) {
    if (card.state == MemberState::kActive) {
      active_cards_.push_back(make_ring_card(card));
    } else if (card.state == MemberState::kDead && !card.is_leaving &&
               std::any_of(tokens.begin(), tokens.end(),
                           [&](const Token& token) { return token.card_id == card.card_id; })) {
      dead_cards.push_back(make_ring_card(card));
    }
  }
  const std::uint64_t input_hash = compute_input_hash(active_cards_, state_.get_settings());
  if (std::exchange(input_hash_, input_hash) != input_hash) {
    input_change_time_.reset();
  }
  has_stale_tokens_ = active_cards_.size() >= 2 && input_hash != state_.get_ring_input_hash();
  if (has_stale_tokens_ && dead_cards.size() == 1) {
    std::vector<RingCard> cards = active_cards_;
    cards.push_back(dead_cards.front());
    has_stale_tokens_ =
        compute_input_hash(std::move(cards), state_.get_settings()) != state_.get_ring_input_hash();
  }
}

bool RingManager::has_stale_tokens() {
  update_inputs();
  return has_stale_tokens_;
}

void RingManager::update_tokens(EntryBuilder& builder, TimePoint now) {
  if (!has_stale_tokens()) {
    plan_.reset();
    return;
  }
  if (plan_ && plan_->input_hash == input_hash_) {
    add_planned_tokens(*plan_, builder);
    return;
  }
  // Cards that start together get one plan, so that no partition moves twice.
  input_change_time_ = input_change_time_.value_or(now);
  if (now - *input_change_time_ >= state_.get_settings().heartbeat_interval / 2) {
    start_planning(active_cards_, state_.get_tokens(), state_.get_settings(),
                   state_.get_partition_count());
  }
}

void RingManager::add_planned_tokens(const RingPlan& plan, EntryBuilder& builder) {
  std::vector<Token> tokens = advance_tokens(state_.get_tokens(), plan.tokens);
  const std::uint64_t input_hash = tokens == plan.tokens ? plan.input_hash : kPartialInputHash;
  builder.set_tokens(std::move(tokens), input_hash);
  record_factors_ = plan.record_factors;
}

void RingManager::shift_load(const PeerRecordTable& peers, const AssignmentSummary& summary,
                             bool is_settled, EntryBuilder& builder, TimePoint now) {
  const bool is_unchanged =
      std::exchange(sampled_version_, state_.get_version()) == state_.get_version();
  const PlanResult plan = std::exchange(load_plan_, nullptr);
  if (!is_settled || !is_unchanged || is_planning_ || has_stale_tokens() || !builder.is_empty() ||
      state_.get_settings().max_load_shift_percent == 0) {
    load_monitor_.discard_samples(now);
  } else if (plan) {
    const bool is_usable = plan->load_version == state_.get_version() && !plan->tokens.empty();
    if (is_usable) {
      add_planned_tokens(*plan, builder);
      load_shift_version_ = builder.get_version();
      plan_ = plan;  // update_tokens() adds any further parts.
    }
    load_monitor_.handle_plan_result(is_usable, now);
  } else if (load_monitor_.is_sample_due(now)) {
    load_monitor_.set_min_slowdown_percent(state_.get_settings().min_slowdown_percent);
    std::vector<CardTraffic> traffic =
        load_monitor_.add_sample(collect_reports(peers, summary), now);
    if (!traffic.empty()) {
      start_load_planning(std::move(traffic));
    }
  }
}

/// Returns nothing while an active card is suspected or holds no partition.
std::vector<LoadMonitor::CardReport> RingManager::collect_reports(
    const PeerRecordTable& peers, const AssignmentSummary& summary) const {
  std::vector<LoadMonitor::CardReport> reports;
  for (const RingCard& card : active_cards_) {
    const Member& member = *state_.find_card(card.id);
    const auto usage = summary.usage_by_node.find(member.node_id);
    if (member.is_suspected || usage == summary.usage_by_node.end()) {
      return {};
    }
    reports.push_back(
        {card.weight, usage->second.owned_count, &peers.get_record(member.node_id).statistics});
  }
  return reports;
}

void RingManager::start_load_planning(std::vector<CardTraffic> traffic) {
  is_planning_ = true;
  const Settings& settings = state_.get_settings();
  listener_.start_plan_task([cards = active_cards_, traffic = std::move(traffic),
                             tokens = state_.get_tokens(),
                             max_excess = get_max_record_excess(settings),
                             options = make_planner_options(settings, state_.get_partition_count()),
                             input_hash = input_hash_, version = state_.get_version()] {
    LoadShift shift =
        plan_load_shift(cards, traffic, tokens, max_excess, options).value_or(LoadShift{});
    return std::make_shared<const RingPlan>(
        RingPlan{input_hash, std::move(shift.tokens), std::move(shift.record_factors), version});
  });
}

PlanResult RingManager::take_initial_plan(std::vector<RingCard> cards, const Settings& settings,
                                          std::uint32_t partition_count) {
  if (!plan_) {
    start_planning(std::move(cards), {}, settings, partition_count);
  }
  return std::exchange(plan_, nullptr);
}

void RingManager::start_planning(std::vector<RingCard> cards, std::vector<Token> tokens,
                                 const Settings& settings, std::uint32_t partition_count) {
  if (std::exchange(is_planning_, true)) {
    return;
  }
  const std::uint64_t input_hash = compute_input_hash(cards, settings);
  listener_.start_plan_task(
      [cards = std::move(cards), factors = record_factors_, tokens = std::move(tokens),
       max_excess = get_max_record_excess(settings),
       options = make_planner_options(settings, partition_count), input_hash] {
        LoadShift shift = plan_shifted_tokens(cards, factors, tokens, max_excess, options);
        return std::make_shared<const RingPlan>(
            RingPlan{input_hash, std::move(shift.tokens), std::move(shift.record_factors)});
      });
}

void RingManager::handle_plan_result(PlanResult result) {
  is_planning_ = false;
  PlanResult& destination = result->load_version != 0 ? load_plan_ : plan_;
  destination = std::move(result);
}

}  // namespace flowring
