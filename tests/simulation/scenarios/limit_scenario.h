#pragma once

#include <gmock/gmock.h>

#include "simulation/checks/card_state.h"
#include "simulation/checks/limit_history.h"

namespace flowring::simulation {

/// A cluster under a policy that has limits, with a SubscriberClient. Its seed is
/// --gtest_random_seed, by default 0.
class LimitScenario : public testing::Test {
 protected:
  /// Hosts are 1 ms apart, and no record expires.
  static ClusterConfig make_config(std::uint32_t card_count) {
    ClusterConfig config{.partition_count = card_count > 8 ? 2048U : 128U,
                         .host_count = 6,
                         .service_card_count = card_count,
                         .settings = {}};
    config.settings.suspicion_timeout = 50ms;
    config.settings.timeouts.tcp_half_open_ms = 3'600'000;
    config.network.min_latency = 400us;
    config.network.max_latency = 600us;
    return config;
  }

  /// `limit` is a statement such as "ct count over 10". It applies to each address or /64.
  static std::string make_rules(std::string_view limit) {
    return fmt::format(
        "add @ipv4 {{ ip saddr {0} }} drop\n"
        "add @ipv6 {{ ip6 saddr & ffff:ffff:ffff:ffff:: {0} }} drop",
        limit);
  }

  void start_cluster(const ClusterConfig& config, std::string_view rules, std::uint64_t run = 0) {
    client_.reset();
    cluster_.reset();
    environment_ = Environment(GTEST_FLAG_GET(random_seed) * 1000 + run,
                               std::getenv("FLOWRING_TRACE") != nullptr ? 1 : 0);
    cluster_.emplace(environment_, config);
    wait_until_recovered();
    load_rules(rules);
    client_.emplace(*cluster_);
  }

  static LoadPolicyCommand make_load(std::string_view rules) {
    return {fmt::format(R"(table inet filter {{
  set ipv4 {{ type ipv4_addr; flags dynamic; }}
  set ipv6 {{ type ipv6_addr; flags dynamic; }}
  chain forward {{
    type filter hook forward priority 0; policy drop;
    ct state established accept
    {}
    ct state new accept
  }}
}}
)",
                        rules)};
  }
  void load_rules(std::string_view rules) { cluster_->run_command(make_load(rules)); }

  void wait_until_recovered() {
    ASSERT_TRUE(
        environment_.run_until([&] { return find_unfinished_recovery(*cluster_).empty(); }, 30s))
        << find_unfinished_recovery(*cluster_);
    cluster_->run_command(WaitUntilBalancedCommand{});
  }

  /// Returns how many of `count` new flows are accepted.
  std::int64_t open_flows(const SubscriberPacket& packet, std::uint32_t count, double rate) {
    client_->start_flows(packet, count, rate, /*is_even=*/true);
    client_->wait_for_verdicts();
    const std::vector packets = client_->list_packets(packet.subscriber);
    return std::count_if(packets.end() - count, packets.end(),
                         [](const auto& opening) { return opening.has_action(Action::kAccept); });
  }

  /// Sends a packet of `kind` in each of the first `count` accepted flows, and returns how many of
  /// those are accepted.
  std::int64_t continue_flows(std::uint32_t subscriber, PacketKind kind, bool is_reply,
                              std::size_t count = SIZE_MAX) {
    std::vector<const SubscriberPacket*> packets;
    std::set<std::uint32_t> flows;
    for (SubscriberPacket packet : client_->list_packets(subscriber)) {
      if (packets.size() < count && packet.has_action(Action::kAccept) &&
          flows.insert(packet.flow).second) {
        packet.kind = kind;
        packet.is_reply = is_reply;
        packets.push_back(&client_->submit_packet(packet));
      }
    }
    client_->wait_for_verdicts();
    return std::ranges::count_if(
        packets, [](const auto* packet) { return packet->has_action(Action::kAccept); });
  }

  /// The client gets no further verdict of `ingress_index`, and fails over by itself.
  void lose_verdicts(std::uint32_t ingress_index) {
    const Process* interface = nullptr;
    cluster_->network.observe_message = [&](const Process& sender, const Process&, ByteSpan bytes) {
      if (ByteReader(bytes).read_value<MessageHeader>()->type == MessageType::kClientVerdicts) {
        interface = &sender;
      }
    };
    client_->submit_packet(
        {.subscriber = 999, .kind = PacketKind::kRelatedLookup, .ingress_index = ingress_index});
    client_->wait_for_verdicts();
    cluster_->network.observe_message = [](const Process&, const Process&, ByteSpan) {};
    cluster_->network.add_cut([=, this](const Process& sender, const Process& receiver, Channel) {
      return &sender == interface && &receiver == &*client_;
    });
  }

  /// Adds a counter or a gauge of all live service cards.
  std::uint64_t sum_statistic(const std::string& name) const {
    std::uint64_t sum = 0;
    for (const ServiceProcess* card : cluster_->get_service_processes()) {
      CardStatistics statistics = card->get_card().get_statistics();
      sum += card->is_alive() ? statistics.counters[name] + statistics.gauges[name] : 0;
    }
    return sum;
  }

  /// Injects a fault or a change of the given kind, from 0 to kFaultKindCount - 1, that ends by
  /// itself.
  static constexpr std::uint32_t kFaultKindCount = 6;
  void inject_fault(std::uint32_t kind, std::string_view rules) {
    Random& random = environment_.random;
    MemberProcess* card =
        random.draw_element(cluster_->list_live_members(MemberRole::kServiceCard));
    const CardId card_id = card->address.port;
    const Duration duration = random.draw_duration(10ms, 600ms);
    if (kind == 0) {
      card->crash_process(random.draw_boolean(0.5));
      environment_.schedule_event(duration, [=, this] { cluster_->start_member(card_id); });
    } else if (kind == 1) {
      card->pause_process(random.draw_boolean(0.5));
      environment_.schedule_event(duration, [=] { card->resume_process(); });
    } else if (kind == 2) {
      const Network::CutId cut = cluster_->network.add_cut(
          [=](const Process& sender, const Process& receiver, Channel /*channel*/) {
            return &sender == card || &receiver == card;
          });
      environment_.schedule_event(duration, [=, this] { cluster_->network.remove_cut(cut); });
    } else if (kind == 3) {
      cluster_->add_member(MemberRole::kServiceCard);
    } else if (kind == 4) {
      cluster_->submit_command(RemoveCardsCommand{{card_id}, ""});
    } else {
      cluster_->submit_command(
          make_load(fmt::format("udp dport {} drop\n{}", duration / 1ms, rules)));
    }
  }

  Environment environment_{0};
  std::optional<Cluster> cluster_;
  std::optional<SubscriberClient> client_;
};

}  // namespace flowring::simulation
