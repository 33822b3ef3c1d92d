#pragma once

#include "controller/controller.h"
#include "interface/interface_card.h"
#include "service/service_card.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/store.h"

namespace flowring::simulation {

/// A process that the cluster log can list.
class MemberProcess : public Process {
 public:
  MemberProcess(Network& network, const MemberConfig& config)
      : Process(network, format_member_name(make_member(config)), config.address), config_(config) {
    config_.node_id = node_id;
    config_.fill_process_statistics = [this](CardStatistics& statistics) {
      statistics.busy_seconds = to_seconds(get_busy_time());
      statistics.cpu_wait_seconds = to_seconds(get_stall_time());
      statistics.owned_record_count *= cpu_costs.record_scale;
      statistics.replica_record_count *= cpu_costs.record_scale;
    };
  }

  const MemberConfig& get_config() const { return config_; }
  virtual const ClusterState& get_state() const = 0;
  /// Returns why the cluster told the process to exit, or an empty string.
  virtual std::string get_removal_reason() const { return {}; }

  /// Exits as the daemon does at SIGTERM, and then calls `handle_exit`.
  virtual void stop_process(const std::function<void()>& handle_exit) {
    crash_process(true);
    handle_exit();
  }

 private:
  MemberConfig config_;
};

/// Charges the steps of background tasks to the cycles of a Process.
class SimulatedCpuMeter final : public CpuMeter {
 public:
  explicit SimulatedCpuMeter(Process& process) : process_(process) {}

  Duration measure_cycle_time(TimePoint /*now*/) const override {
    return process_.get_cycle_time();
  }
  Duration get_entry_cost() const override {
    return std::max(process_.cpu_costs.table_entry, CpuMeter::get_entry_cost());
  }
  void record_visited_entries(std::uint32_t entry_count) override {
    process_.charge_cpu_time(entry_count * process_.cpu_costs.table_entry);
  }

 private:
  Process& process_;
};

template <typename Card, typename CardConfig>
class CardProcess final : public MemberProcess {
 public:
  CardProcess(Network& network, const MemberConfig& config, const HashKey& hash_key,
              std::uint32_t record_scale = 1)
      : MemberProcess(network, config), card_(make_card_config(hash_key, record_scale), *this) {}

  const Card& get_card() const { return card_; }
  Card& get_card() { return card_; }
  const ClusterState& get_state() const override { return card_.get_agent().get_state(); }
  std::string get_removal_reason() const override { return card_.get_agent().get_removal_reason(); }

  void stop_process(const std::function<void()>& handle_exit) override {
    if constexpr (std::is_same_v<Card, InterfaceCard>) {
      post_action([this](TimePoint) { card_.start_closing(); });
      exit_when_closed(environment_.get_time() + get_state().get_settings().suspicion_timeout,
                       handle_exit);
    } else {
      MemberProcess::stop_process(handle_exit);
    }
  }

 private:
  void exit_when_closed(TimePoint deadline, const std::function<void()>& handle_exit) {
    environment_.schedule_event(200us, [this, deadline, handle_exit] {
      if (environment_.get_time() < deadline &&
          (card_.has_busy_session() || has_undelivered_data())) {
        exit_when_closed(deadline, handle_exit);
      } else {
        MemberProcess::stop_process(handle_exit);
      }
    });
  }

  CardConfig make_card_config(const HashKey& hash_key,
                              [[maybe_unused]] std::uint32_t record_scale) {
    CardConfig config{get_config(), hash_key};
    if constexpr (std::is_same_v<Card, ServiceCard>) {
      config.entry_scale = record_scale;
      config.read_unix_time_ms = [this] {
        return environment_.get_time().time_since_epoch() / 1ms;
      };
      config.cpu_meter = std::make_shared<SimulatedCpuMeter>(*this);
    }
    return config;
  }

  StateMachine& get_state_machine() override { return card_; }

  void finish_cycle() override {
    if (card_.get_agent().is_removed()) {
      environment_.write_trace("{}: {}", name, get_removal_reason());
      crash_process(true);
    }
  }

  Card card_;
};

using ServiceProcess = CardProcess<ServiceCard, ServiceCardConfig>;
using InterfaceProcess = CardProcess<InterfaceCard, InterfaceCardConfig>;

/// Replaces the controller daemon's threads with scheduled events.
class ControllerProcess final : public MemberProcess, private Controller::Listener {
 public:
  ControllerProcess(Network& network, ControllerConfig config, Store& store)
      : MemberProcess(network, config.member),
        store_(store),
        has_cluster_started_(config.has_cluster_started),
        controller_(add_node_id(std::move(config)), *this, *this) {}

  const ClusterState& get_state() const override { return controller_.get_state(); }
  /// Survives the crash of the process, and the loss of the store.
  bool has_cluster_started() const { return has_cluster_started_; }
  /// Returns the latest error event since the last call, or an empty string.
  std::string take_error_message() { return std::exchange(error_message_, {}); }

  AdminCommandId submit_command(const AdminCommand& command) {
    post_action([this, id = ++last_command_id_, command](TimePoint now) {
      controller_.submit_admin_command(id, command, now);
    });
    return last_command_id_;
  }

  const AdminResult* find_result(AdminCommandId id) const {
    const auto found = results_.find(id);
    return found == results_.end() ? nullptr : &found->second;
  }

 private:
  ControllerConfig add_node_id(ControllerConfig config) const {
    config.member.node_id = node_id;
    return config;
  }

  StateMachine& get_state_machine() override { return controller_; }

  void start_store_request(StoreRequest request) override {
    store_.start_request(request, [this](const StoreResult& result) {
      post_action([this, result](TimePoint now) { controller_.handle_store_result(result, now); });
    });
  }

  void start_plan_task(PlanTask task) override {
    environment_.schedule_event(environment_.random.draw_duration(100us, 10ms), [this, task] {
      post_action([this, task](TimePoint now) { controller_.handle_plan_result(task(), now); });
    });
  }

  void record_cluster_start() override { has_cluster_started_ = true; }

  void handle_admin_result(AdminResult result) override { results_[result.id] = result; }

  void handle_event(const ControllerEvent& event) override {
    environment_.write_trace("{}: {}", name, event.message);
    if (event.severity == ControllerEvent::Severity::kError) {
      error_message_ = event.message;
    }
  }

  Store& store_;
  bool has_cluster_started_;
  std::string error_message_;
  Controller controller_;
  AdminCommandId last_command_id_ = 0;
  std::map<AdminCommandId, AdminResult> results_;
};

}  // namespace flowring::simulation
