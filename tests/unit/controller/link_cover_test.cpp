#include "controller/failure/link_cover.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::ElementsAre;

class LinkCoverTest : public testing::Test {
 protected:
  static constexpr CardId kInterfaceCardId = 100;

  LinkCoverTest() { add_interface_card("host0"); }

  /// Replaces the only interface card.
  void add_interface_card(const std::string& host) {
    members_.update_member({.node_id = kInterfaceCardId,
                            .card_id = kInterfaceCardId,
                            .role = MemberRole::kInterfaceCard,
                            .address = {host, "", 0}});
  }

  void add_service_cards(const std::string& host, const std::vector<CardId>& card_ids) {
    for (const CardId card_id : card_ids) {
      members_.update_member({.node_id = card_id, .card_id = card_id, .address = {host, "", 0}});
    }
  }

  void assign_partition(PartitionId partition, NodeId owner, NodeId replica,
                        bool is_replica_complete) {
    assignments_.update_range({partition, partition + 1}, [&](Assignment& assignment) {
      assignment.owner = {owner, 1, true};
      assignment.replicas = {{replica, 1, is_replica_complete}};
    });
  }

  /// Adds confirmed links from `reporter` to `peers` to `links`, and returns the cards that are
  /// then suspected.
  std::vector<NodeId> fail_links(NodeId reporter, const std::vector<NodeId>& peers,
                                 std::vector<FailedLink> links = {}) {
    links.reserve(links.size() + peers.size());
    for (const NodeId peer : peers) {
      links.push_back({reporter, peer, /*is_confirmed=*/true});
    }
    std::vector<NodeId> nodes;
    for (const LinkSuspect& suspect : select_link_suspects(links, members_, assignments_)) {
      Member member = *members_.find_member(suspect.node);
      member.is_suspected = true;
      member.suspicion_cause = SuspicionCause::kFailedLink;
      members_.update_member(member);
      nodes.push_back(suspect.node);
    }
    return nodes;
  }

  MemberTable members_;
  AssignmentTable assignments_{2};
};

TEST_F(LinkCoverTest, cut_that_shows_link_by_link_takes_the_cards_of_one_host) {
  add_service_cards("host1", {1, 4});
  add_service_cards("host2", {2, 3});
  EXPECT_THAT(fail_links(4, {2}), ElementsAre(4));
  EXPECT_THAT(fail_links(1, {3}), ElementsAre(1));
}

TEST_F(LinkCoverTest, cut_leaves_the_host_that_has_two_cards) {
  add_service_cards("host1", {1});
  add_service_cards("host2", {2, 3, 4});
  EXPECT_THAT(fail_links(1, {4}), ElementsAre(1));
}

TEST_F(LinkCoverTest, cut_leaves_the_host_of_the_only_interface_card) {
  add_service_cards("host1", {1, 2});
  add_service_cards("host2", {3, 4});
  add_service_cards("host3", {5, 6});
  add_interface_card("host3");
  EXPECT_THAT(fail_links(kInterfaceCardId, {3, 4}), ElementsAre(4, 3));
}

TEST_F(LinkCoverTest, cut_leaves_the_host_that_has_both_copies_of_a_partition) {
  add_service_cards("host1", {1});
  add_service_cards("host2", {2, 3});
  add_service_cards("host3", {4, 5, 6, 7});
  assignments_.update_range({0, 1}, [](Assignment& assignment) {
    assignment.owner = {4, 1, true};
    assignment.replicas = {{5, 1, true}};
  });
  EXPECT_THAT(fail_links(2, {7}), ElementsAre(2));
}

TEST_F(LinkCoverTest, cut_leaves_the_only_interface_card_while_its_peer_has_a_last_copy) {
  add_service_cards("host1", {1, 2});
  add_service_cards("host2", {3, 4});
  assign_partition(0, 3, 1, /*is_replica_complete=*/false);
  EXPECT_THAT(fail_links(kInterfaceCardId, {3}), ElementsAre());
  assign_partition(0, 3, 1, /*is_replica_complete=*/true);
  EXPECT_THAT(fail_links(kInterfaceCardId, {3}), ElementsAre(3));
}

TEST_F(LinkCoverTest, cut_from_the_only_service_host_takes_no_service_card) {
  add_service_cards("host1", {1, 2, 3, 4});
  EXPECT_THAT(fail_links(kInterfaceCardId, {1, 2, 3, 4}), ElementsAre(kInterfaceCardId));
}

TEST_F(LinkCoverTest, last_copy_does_not_switch_the_sides_of_the_only_two_service_hosts) {
  add_service_cards("host1", {1, 2, 3});
  add_service_cards("host2", {4, 5, 6});
  assign_partition(0, 1, 2, /*is_replica_complete=*/true);
  assign_partition(1, 4, 3, /*is_replica_complete=*/false);
  EXPECT_THAT(fail_links(1, {4}), ElementsAre(4));
}

TEST_F(LinkCoverTest, link_to_a_stalled_card_does_not_switch_the_sides) {
  add_service_cards("host1", {1, 2, 3});
  add_service_cards("host2", {4, 5, 6});
  EXPECT_THAT(fail_links(1, {6}), ElementsAre(6));
  EXPECT_THAT(fail_links(1, {5}, {{.reporter = 1, .peer = 2, .has_stalled_peer = true}}),
              ElementsAre(5));
}

TEST_F(LinkCoverTest, one_of_two_holders_of_last_copies_goes_only_if_their_cut_lasts) {
  add_service_cards("host1", {1, 2});
  add_service_cards("host2", {3, 4});
  add_service_cards("host3", {5, 6});
  assign_partition(0, 1, 5, /*is_replica_complete=*/false);
  assign_partition(1, 3, 6, /*is_replica_complete=*/false);
  EXPECT_THAT(fail_links(1, {3}), ElementsAre());
  EXPECT_THAT(
      fail_links(1, {}, {{.reporter = 1, .peer = 3, .is_confirmed = true, .is_lasting = true}}),
      testing::SizeIs(1));
}

TEST_F(LinkCoverTest, card_that_reaches_no_host_goes_after_a_cut_of_another) {
  add_service_cards("host1", {1, 2});
  add_service_cards("host2", {3, 4});
  add_service_cards("host3", {5, 6});
  EXPECT_THAT(fail_links(1, {6}), ElementsAre(6));
  EXPECT_THAT(fail_links(3, {1, 5}), ElementsAre(3));
}

}  // namespace
}  // namespace flowring
