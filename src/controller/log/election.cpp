#include "controller/log/election.h"

#include <algorithm>

namespace flowring {
namespace {

/// Counts the live cards that agree, among all of them and among the unsuspected ones.
class CardTally {
 public:
  void add_card(const Member& card, bool agrees) {
    ++live_count_;
    live_agreement_count_ += agrees ? 1 : 0;
    if (!card.is_suspected) {
      ++reachable_count_;
      reachable_agreement_count_ += agrees ? 1 : 0;
    }
  }

  bool has_agreement() const { return live_agreement_count_ != 0; }
  bool has_quorum() const {
    return 2 * reachable_agreement_count_ >= reachable_count_ ||
           2 * live_agreement_count_ > live_count_;
  }
  bool is_unanimous() const { return live_agreement_count_ == live_count_; }

 private:
  int live_count_ = 0;
  int live_agreement_count_ = 0;
  int reachable_count_ = 0;
  int reachable_agreement_count_ = 0;
};

bool is_live_card(const Member& member, const PeerRecordTable& peers) {
  return member.role != MemberRole::kController && member.state != MemberState::kDead &&
         !peers.get_record(member.node_id).has_exited;
}

}  // namespace

void Election::handle_state_change(TimePoint now) {
  first_state_time_ = first_state_time_.value_or(now);
  if (leader_ != state_.get_leader()) {
    leader_ = state_.get_leader();
    leader_version_ = state_.get_version();
    quorum_time_.reset();
  }
}

bool Election::should_take_over(const std::set<NodeId>& stopped_cards, TimePoint now) {
  std::set<CardId> joining_cards;
  for (const PeerRecord* joiner : peers_.list_joiners(now)) {
    if (joiner->join_request->role != MemberRole::kController) {
      joining_cards.insert(joiner->join_request->card_id);
    }
  }
  CardTally tally;
  bool hears_card_with_log = false;
  for (const Member& member : state_.get_members()) {
    if (is_live_card(member, peers_) && !stopped_cards.contains(member.node_id)) {
      const PeerRecord& record = peers_.get_record(member.node_id);
      const bool is_seeking_leader = peers_.is_heard(member.node_id, now) &&
                                     record.is_seeking_leader &&
                                     record.heartbeat_version >= leader_version_;
      hears_card_with_log = hears_card_with_log || is_seeking_leader;
      tally.add_card(member, is_seeking_leader || joining_cards.contains(member.card_id));
    }
  }
  if (!tally.has_quorum() || (!tally.has_agreement() && joining_cards.empty())) {
    quorum_time_.reset();
    return false;
  }

  quorum_time_ = quorum_time_.value_or(now);
  const Settings& settings = state_.get_settings();
  TimePoint takeover_time = *quorum_time_;
  if (!tally.is_unanimous() || !hears_card_with_log) {
    // A silent card may have entries that the store lost, including the one that lists that card.
    // That is likeliest after a restart.
    takeover_time = std::max(takeover_time + settings.heartbeat_interval,
                             first_state_time_.value() + settings.heartbeat_timeout);
  }
  return now >= takeover_time + count_preferred_controllers() * settings.heartbeat_interval;
}

bool Election::hears_quorum(TimePoint now) const {
  CardTally tally;
  for (const Member& member : state_.get_members()) {
    if (is_live_card(member, peers_)) {
      tally.add_card(member, peers_.is_heard(member.node_id, now));
    }
  }
  return tally.has_quorum();
}

int Election::count_preferred_controllers() const {
  const std::vector<Member>& members = state_.get_members();
  return static_cast<int>(std::count_if(members.begin(), members.end(), [&](const Member& member) {
    return member.role == MemberRole::kController && member.is_reachable() &&
           member.node_id != leader_ && member.card_id < config_.card_id;
  }));
}

}  // namespace flowring
