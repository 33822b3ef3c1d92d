#include "controller/ring_manager.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "cluster/log_codec.h"
#include "controller/target_map.h"
#include "ring/planner.h"

namespace flowring {
namespace {

std::uint64_t compute_input_hash(std::vector<RingCard> cards, const Settings& settings) {
  std::sort(cards.begin(), cards.end(),
            [](const RingCard& left, const RingCard& right) { return left.id < right.id; });
  std::string text = std::to_string(settings.virtual_node_count);
  for (const RingCard& card : cards) {
    text += fmt::format("\n{} {} {}", card.id, card.weight, card.host);
  }
  return compute_stable_hash(text);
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
    builder.set_tokens(plan_->tokens, input_hash_);
    return;
  }
  // Cards that start together get one plan, so that no partition moves twice.
  input_change_time_ = input_change_time_.value_or(now);
  if (now - *input_change_time_ >= state_.get_settings().heartbeat_interval / 2) {
    start_planning(active_cards_, state_.get_tokens(), state_.get_settings(),
                   state_.get_partition_count());
  }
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
  const PlannerOptions options{.partition_count = partition_count,
                               .virtual_node_count = settings.virtual_node_count};
  listener_.start_plan_task(
      [cards = std::move(cards), tokens = std::move(tokens), options, input_hash] {
        return std::make_shared<const RingPlan>(
            RingPlan{input_hash, plan_tokens(cards, tokens, options)});
      });
}

void RingManager::handle_plan_result(PlanResult result) {
  is_planning_ = false;
  plan_ = std::move(result);
}

}  // namespace flowring
