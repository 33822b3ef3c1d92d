#include "controller/log/election.h"

#include <algorithm>

#include "controller/failure/quorum.h"
#include "controller/membership/failure_domains.h"

namespace flowring {
namespace {

/// The log has the current failure domain, which the configuration may predate.
Member describe_self(const MemberConfig& config, const ClusterState& state) {
  const Member* member = state.find_member(config.node_id);
  return member != nullptr
             ? *member
             : list_join_updates(make_member(config), state.get_member_table()).back();
}

/// Counts the members that agree: among all live cards, among the unsuspected ones, and by host.
class MemberTally {
 public:
  MemberTally(const MemberConfig& config, const ClusterState& state, const PeerRecordTable& peers)
      : config_(config),
        peers_(peers),
        drained_cards_(list_drained_cards(state)),
        self_(describe_self(config, state)),
        hosts_(state, peers, self_) {}

  void add_member(const Member& member, bool agrees) {
    if (member.state == MemberState::kDead || peers_.get_record(member.node_id).has_exited ||
        member.card_id == config_.card_id) {
      return;
    }
    const bool is_card = member.role != MemberRole::kController;
    has_agreement_ |= is_card && agrees;
    is_unanimous_ &= !is_card || agrees;
    if (drained_cards_.contains(member.node_id)) {
      hosts_.add_witness(member, agrees);
      return;
    }
    if (!member.is_suspected) {
      hosts_.add_member(member, agrees);
    }
    if (is_card) {
      live_majority_ += agrees ? 1 : -1;
    }
    if (is_card && !member.is_suspected) {
      reachable_majority_ += agrees ? 1 : -1;
    }
  }

  bool has_agreement() const { return has_agreement_; }
  bool has_quorum() const {
    return reachable_majority_ >= 0 || live_majority_ > 0 ? !hosts_.is_isolated()
                                                          : hosts_.has_single_failure();
  }
  bool is_unanimous() const { return is_unanimous_; }

 private:
  const MemberConfig& config_;
  const PeerRecordTable& peers_;
  const std::set<NodeId> drained_cards_;
  const Member self_;
  HostTally hosts_;
  /// The cards that agree, less those that do not.
  int live_majority_ = 0;
  int reachable_majority_ = 0;
  bool has_agreement_ = false;
  bool is_unanimous_ = true;
};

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
  // A member's next process agrees for it. That of a controller shows that its host is reachable.
  std::set<CardId> joining_ids;
  bool has_joining_card = false;
  for (const PeerRecord* joiner : peers_.list_joiners(now)) {
    joining_ids.insert(joiner->join_request->card_id);
    has_joining_card |= joiner->join_request->role != MemberRole::kController;
  }
  MemberTally tally(config_, state_, peers_);
  bool hears_card_with_log = false;
  for (const Member& member : state_.get_members()) {
    if (member.state != MemberState::kDead && !stopped_cards.contains(member.node_id)) {
      const PeerRecord& record = peers_.get_record(member.node_id);
      const bool is_seeking_leader = peers_.is_heard(member.node_id, now) &&
                                     record.is_seeking_leader &&
                                     record.heartbeat_version >= leader_version_;
      hears_card_with_log |= is_seeking_leader && member.role != MemberRole::kController;
      tally.add_member(member, is_seeking_leader || joining_ids.contains(member.card_id));
    }
  }
  if (!tally.has_quorum() || (!tally.has_agreement() && !has_joining_card)) {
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
  MemberTally tally(config_, state_, peers_);
  for (const Member& member : state_.get_members()) {
    tally.add_member(member, peers_.is_heard(member.node_id, now));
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
