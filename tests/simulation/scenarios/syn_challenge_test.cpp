// The real clients of a flooded server connect, by a cookie or by a retransmitted SYN.

#include "client/challenge_builder.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr Verdict kQuotaRefusal = make_verdict(Action::kRefused, Reason::kUnconfirmedQuota);
constexpr Verdict kChallenge = make_challenge(Reason::kUnconfirmedQuota);
/// The first client sends replies, and the second does not.
constexpr std::uint32_t kReplyingIngress = 0;
constexpr std::uint32_t kSilentIngress = Clients::kIngressesPerClient + 1;

ClusterConfig make_flood_config() {
  ClusterConfig config{.host_count = 16, .service_card_count = 5, .record_limits = {4000}};
  config.settings.timeouts.tcp_half_open_ms = 4000;
  config.settings.timeouts.tcp_established_ms = 12'000;
  return config;
}

/// Sends spoofed SYNs to the server of each flow in turn.
class SynFlood {
 public:
  /// With `is_repeated`, each SYN is sent again after 1 s.
  SynFlood(Simulation& simulation, bool is_repeated) : simulation_(simulation) {
    simulation.expectations.allows_full_table = true;
    simulation.clients.enable_replies(0);
    schedule_syn(0, is_repeated);
    simulation.environment.run_for(is_repeated ? 2s : 1s);
  }
  SynFlood(const SynFlood&) = delete;
  SynFlood& operator=(const SynFlood&) = delete;
  ~SynFlood() { *is_running_ = false; }

  /// Also waits until its records have expired, because the final checks expect one for each zone.
  void stop_flood() {
    *is_running_ = false;
    simulation_.environment.run_for(7s);
  }

  std::map<Verdict, std::uint64_t> take_verdict_counts() { return std::exchange(*counts_, {}); }

 private:
  static constexpr Duration kInterval = 200us;

  void schedule_syn(std::uint32_t index, bool is_repeated) {
    simulation_.environment.schedule_event(kInterval, [=, this, is_running = is_running_] {
      if (*is_running) {
        submit_syn(index);
        if (is_repeated && index >= 1s / kInterval) {
          submit_syn(index - 1s / kInterval);
        }
        schedule_syn(index + 1, is_repeated);
      }
    });
  }

  void submit_syn(std::uint32_t index) {
    const std::deque<Flow>& flows = simulation_.clients.get_flows();
    const auto spoof_source = [&](auto descriptor) {
      std::memcpy(descriptor.source_address.data(), &index, sizeof index);
      return ParsedPacket(PacketSteps(descriptor));
    };
    simulation_.clients.submit_unrecorded_packet(
        std::visit(spoof_source, Clients::make_descriptor(flows[index % flows.size()], kSyn)),
        kReplyingIngress + index % 2,
        [counts = counts_](Verdict verdict) { ++(*counts)[verdict]; });
  }

  Simulation& simulation_;
  std::shared_ptr<bool> is_running_ = std::make_shared<bool>(true);
  std::shared_ptr<std::map<Verdict, std::uint64_t>> counts_ =
      std::make_shared<std::map<Verdict, std::uint64_t>>();
};

/// Returns the RST with which a client answers the challenge of `flow`.
Packet make_answer(const Cluster& cluster, const Flow& flow) {
  const auto compute_cookie = [&](const auto& syn) {
    return ChallengeBuilder(cluster.hash_key).compute_cookie(syn);
  };
  return {PacketKind::kTcpRst, false,
          std::visit(compute_cookie, Clients::make_descriptor(flow, kSyn))};
}

class SynChallengeTest : public Scenario {
 protected:
  explicit SynChallengeTest(const ClusterConfig& config = make_flood_config()) : Scenario(config) {}

  void start_flood(bool is_repeated = false) { flood_.emplace(simulation_, is_repeated); }
  void TearDown() override {
    resume_controller();
    flood_->stop_flood();
    Scenario::TearDown();
  }
  void finish_handshake() {
    EXPECT_EQ(decide_packet(kSynAck, kSilentIngress), kAcceptEstablished);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }

  const Packet answer_ = make_answer(cluster_, flow_);
  std::optional<SynFlood> flood_;
};

TEST_F(SynChallengeTest, cookie_admits_the_next_syn_but_creates_no_record) {
  start_flood();
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
  EXPECT_EQ(decide_packet(answer_, kSilentIngress), kDropUnknown);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  finish_handshake();
}

TEST_F(SynChallengeTest, wrong_cookie_admits_nothing) {
  start_flood();
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, false, answer_.sequence + 1}), kDropUnknown);
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, true, answer_.sequence}), kDropUnknown);
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
}

TEST_F(SynChallengeTest, client_without_replies_is_refused_until_the_usual_retransmission) {
  start_flood();
  EXPECT_EQ(decide_packet(kSyn, kSilentIngress), kQuotaRefusal);
  environment_.run_for(500ms);
  EXPECT_EQ(decide_packet(kSyn, kSilentIngress), kQuotaRefusal);
  environment_.run_for(500ms);
  EXPECT_EQ(decide_packet(kSyn, kSilentIngress), kAcceptNew);
  finish_handshake();
}

TEST_F(SynChallengeTest, new_owner_accepts_the_cookie_of_the_old_one) {
  start_flood();
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
  crash_and_repair(a_, c_);
  resume_controller();
  environment_.run_for(300ms);
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
  EXPECT_EQ(decide_packet(answer_), kDropUnknown);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  finish_handshake();
}

TEST_F(SynChallengeTest, policy_decides_before_a_challenge_and_after_a_cookie) {
  simulation_.monitor.get_policy_timeline(flow_.port);  // Makes the monitor track the port.
  start_flood();
  EXPECT_EQ(decide_packet(kSyn), kChallenge);
  EXPECT_EQ(decide_packet(answer_), kDropUnknown);
  commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(make_policy_text(flow_.port));
    builder.activate_policy();
  });
  flood_->take_verdict_counts();
  EXPECT_EQ(decide_packet(kSyn), kDropPolicy);
  environment_.run_for(100ms);
  EXPECT_EQ(flood_->take_verdict_counts()[kChallenge], 0U);
}

class LimitedChallengeTest : public SynChallengeTest {
 protected:
  static constexpr std::uint32_t kMaxRate = 2000;

  static ClusterConfig make_limited_config() {
    ClusterConfig config = make_flood_config();
    config.settings.max_challenge_rate = kMaxRate;
    return config;
  }
  LimitedChallengeTest() : SynChallengeTest(make_limited_config()) {}

  std::uint64_t count_challenges_in_one_second(bool is_repeated) {
    start_flood(is_repeated);
    flood_->take_verdict_counts();
    environment_.run_for(1s);
    return flood_->take_verdict_counts()[kChallenge];
  }
};

TEST_F(LimitedChallengeTest, ordinary_flood_gets_a_hundredth_of_the_rate) {
  EXPECT_NEAR(count_challenges_in_one_second(false), kMaxRate / 100.0, 5);
}

TEST_F(LimitedChallengeTest, repeated_flood_gets_the_whole_rate) {
  EXPECT_NEAR(count_challenges_in_one_second(true), kMaxRate, kMaxRate / 10.0);
}

/// Connects as Linux before 6.5 does. It gives up after its third SYN, at 3 s.
class RealClient {
 public:
  RealClient(Simulation& simulation, Flow& flow, std::uint32_t ingress_id)
      : simulation_(simulation), flow_(flow), ingress_id_(ingress_id) {}

  /// Sends the next packet if it is due.
  void advance_connection(Duration elapsed) {
    if (!flow_.pending_indexes.empty() || is_connected()) {
      return;
    }
    const Operation last = flow_.operations.empty() ? Operation{} : flow_.operations.back();
    if (last.verdict && get_action(*last.verdict) == Action::kAccept && !last.packet.is_reset()) {
      // The server's packets use the other client and interface card.
      last.packet.is_from_server ? submit_packet(kData, ingress_id_)
                                 : submit_packet(kSynAck, ingress_id_ ^ kSilentIngress);
    } else if (last.verdict && is_challenge(*last.verdict)) {
      submit_packet(make_answer(simulation_.cluster, flow_), ingress_id_);
    } else if (syn_count_ < 3 && (elapsed >= ((1 << syn_count_) - 1) * 1s ||
                                  (last.packet.is_reset() && syn_count_ == 1))) {
      ++syn_count_;
      submit_packet(kSyn, ingress_id_);
    }
  }

  bool is_connected() const {
    return !flow_.operations.empty() && flow_.operations.back().packet.kind == PacketKind::kData &&
           flow_.operations.back().verdict == kAcceptEstablished;
  }

 private:
  void submit_packet(const Packet& packet, std::uint32_t ingress_id) {
    simulation_.clients.submit_packet(flow_, packet, ingress_id);
  }

  Simulation& simulation_;
  Flow& flow_;
  std::uint32_t ingress_id_;
  int syn_count_ = 0;
};

class FloodFaultTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(seed, FloodFaultTest, testing::Range(0, 8));

// The bits of the seed select a repeated flood, a pause in place of a crash, and embedded steering.
TEST_P(FloodFaultTest, real_clients_connect_while_a_card_fails) {
  const bool is_repeated = (GetParam() & 1) != 0;
  Environment environment(GetParam());
  ClusterConfig config = make_flood_config();
  config.embedded_client_mask = (GetParam() & 4) != 0 ? 1 : 0;
  Simulation simulation(environment, config);
  std::vector<RealClient> clients;
  for (std::uint32_t index = 0; index < 8; ++index) {
    // Only a challenge tells a real client from a repeated flood.
    clients.emplace_back(simulation, simulation.clients.add_flow({.is_ipv6 = index % 3 == 0}),
                         is_repeated || index < 4 ? kReplyingIngress : kSilentIngress);
  }
  SynFlood flood(simulation, is_repeated);
  const Flow& flow = simulation.clients.get_flows()[environment.random.draw_integer(0, 7)];
  MemberProcess& owner = simulation.cluster.get_process(
      simulation.cluster.get_state().get_assignment(flow.partition).owner.holder);
  const bool is_pause = (GetParam() & 2) != 0;
  environment.schedule_event(environment.random.draw_duration(0ms, 3ms), [&] {
    is_pause ? owner.pause_process() : owner.crash_process(false);
  });
  flood.take_verdict_counts();
  for (Duration elapsed{}; elapsed < 3100ms; elapsed += 1ms) {
    std::ranges::for_each(clients, [&](RealClient& client) { client.advance_connection(elapsed); });
    environment.run_for(1ms);
  }
  EXPECT_EQ(std::ranges::count_if(clients, &RealClient::is_connected), std::ssize(clients));
  std::map<Verdict, std::uint64_t> counts = flood.take_verdict_counts();
  EXPECT_GT(counts[kChallenge], 4 * counts[kAcceptNew]);
  if (is_pause) {
    owner.resume_process();
  } else {
    simulation.cluster.start_member(owner.get_config().card_id);
  }
  flood.stop_flood();
  simulation.finish_run();
}

}  // namespace
}  // namespace flowring::simulation
