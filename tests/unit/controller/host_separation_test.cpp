#include "controller/placement/assignment_summary.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class HostSeparationTest : public ClusterFixture {
 protected:
  HostSeparationTest() { config_.partition_count = 1024; }

  /// Counts the partitions that the crash of one host would lose.
  std::uint32_t count_exposed_partitions() {
    std::uint32_t count = 0;
    for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
      std::vector<Copy> copies(assignment.replicas.begin(), assignment.replicas.end());
      copies.push_back(assignment.owner);
      std::set<std::string> hosts;
      for (const Copy& copy : copies) {
        if (copy.is_complete) {
          hosts.insert(get_state().find_member(copy.holder)->address.host);
        }
      }
      count += hosts.size() < 2 ? range.end - range.begin : 0;
    }
    return count;
  }
};

TEST_F(HostSeparationTest, overlapping_additions_keep_complete_copies_on_two_hosts) {
  host_count_ = 3;
  start_cluster(6);
  for (CardId card_id = 7; card_id <= 18; ++card_id) {
    start_card(card_id);
    for (CardId step = 0; step < 5 * card_id; ++step) {
      network_.run_for(1ms);
      ASSERT_EQ(count_exposed_partitions(), 0) << "card_id=" << card_id;
    }
  }
  wait_until_balanced({18});
  EXPECT_EQ(count_exposed_partitions(), 0);
}

TEST_F(HostSeparationTest, incomplete_copy_on_another_host_separates_nothing) {
  start_cluster(3);
  host_count_ = 2;
  for (const CardId card_id : {5, 7, 9}) {
    start_card(card_id);
  }
  for (int step = 0; step < 10000 && count_exposed_partitions() != 0; ++step) {
    network_.run_for(1ms);
    ASSERT_EQ(count_unseparated_partitions(get_state(), Separation::kOtherHost),
              count_exposed_partitions());
  }
  EXPECT_EQ(get_status().same_host_partition_count, 0);
}

}  // namespace
}  // namespace flowring::test
