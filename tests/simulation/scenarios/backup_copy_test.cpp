// Two hosts, of which the controller's is cut off and fails the other one over.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class BackupCopyTest : public Scenario {
 protected:
  static ClusterConfig make_two_host_config() {
    ClusterConfig config = make_long_timeout_config();
    config.host_count = 2;
    config.service_card_count = 6;
    return config;
  }

  BackupCopyTest() : Scenario(make_two_host_config()) {
    resume_controller();
    open_connection();
  }

  bool is_local(const Process& process) const { return process.address.host == local_host_; }

  /// The clients reach both hosts.
  void disconnect_hosts() {
    network_.add_cut([this](const Process& sender, const Process& receiver, Channel) {
      return sender.address.port < kFirstClientPort && receiver.address.port < kFirstClientPort &&
             is_local(sender) != is_local(receiver);
    });
  }

  void wait_for_backup() {
    ASSERT_TRUE(
        environment_.run_until([&] { return get_assignment().backup.holder != kNoNode; }, 2s));
  }

  void reboot_host(bool is_local_host) {
    std::vector<CardId> card_ids;
    for (MemberProcess* member : cluster_.list_live_members()) {
      if (is_local(*member) == is_local_host) {
        member->crash_process(false);
        card_ids.push_back(member->get_config().card_id);
      }
    }
    for (const CardId card_id : card_ids) {
      cluster_.start_member(card_id);
    }
  }

  void check_connection_after_reconnect(std::uint64_t expected_lost_count) {
    network_.remove_all_cuts();
    simulation_.wait_until_recovered();
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
    EXPECT_EQ(cluster_.get_state().get_lost_partition_count(), expected_lost_count);
  }

  const std::string local_host_ = controller_.address.host;
};

TEST_F(BackupCopyTest, reboot_of_a_cut_off_host_keeps_the_earlier_connections) {
  disconnect_hosts();
  environment_.run_for(2s);
  reboot_host(true);
  environment_.run_for(2s);
  check_connection_after_reconnect(cluster_.config.partition_count);
}

TEST_F(BackupCopyTest, reboot_of_a_cut_off_host_undoes_its_changes_and_counts_the_loss) {
  disconnect_hosts();
  environment_.run_for(2s);
  ASSERT_EQ(decide_packet(kDelete), kAcceptEstablished);
  ASSERT_EQ(cluster_.get_state().get_lost_partition_count(), 0);
  reboot_host(true);
  environment_.run_for(2s);
  check_connection_after_reconnect(cluster_.config.partition_count);
}

TEST_F(BackupCopyTest, reboot_during_the_repair_keeps_the_earlier_connections) {
  disconnect_hosts();
  network_.add_cut([](const Process& /*sender*/, const Process& /*receiver*/, Channel channel) {
    return channel == Channel::kData;
  });
  ASSERT_TRUE(environment_.run_until(
      [&] {
        return !get_assignment().retired_copies.empty() && !get_assignment().replicas.empty();
      },
      2s));
  reboot_host(true);
  network_.remove_all_cuts();
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(BackupCopyTest, backup_undoes_no_close_while_a_live_copy_survives) {
  disconnect_hosts();
  wait_for_backup();
  environment_.run_for(1s);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  const MemberProcess& owner =
      cluster_.get_member(cluster_.get_state().find_member(get_assignment().owner.holder)->card_id);
  cluster_.get_member(owner.get_config().card_id).crash_process(true);
  cluster_.start_member(owner.get_config().card_id);
  network_.remove_all_cuts();
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
  EXPECT_EQ(cluster_.get_state().get_lost_partition_count(), 0);
}

TEST_F(BackupCopyTest, reboot_of_the_suspected_host_drops_its_backups) {
  disconnect_hosts();
  wait_for_backup();
  reboot_host(false);
  check_connection_after_reconnect(0);
}

}  // namespace
}  // namespace flowring::simulation
