#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <map>

#include "admin/admin_server.h"
#include "admin/http_error.h"
#include "base/text_file.h"
#include "daemon/daemon_runtime.h"
#include "daemon/daemons.h"
#include "daemon/element_expiry.h"
#include "daemon/only_host_record.h"
#include "daemon/process_resources.h"
#include "daemon/process_state_sampler.h"
#include "daemon/start_record.h"
#include "daemon/store_runner.h"
#include "daemon/task_queue.h"
#include "policy/policy_source.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

/// The repeated reports of a failure would take 40% of a core that etcd may share, and no other
/// entry can follow before the commit. So the controller reads no input for up to this long.
constexpr Duration kMaxFailoverCommitWait = std::chrono::milliseconds(7);

std::optional<std::string> read_policy_override(const ControllerOptions& options) {
  // The file applies only to the start, so it may be gone afterwards.
  if (options.policy_file.empty() ||
      has_start_record(options.data_directory, options.start_generation)) {
    return std::nullopt;
  }
  return read_text_file(options.policy_file, kMaxPolicyFileBytes);
}

PolicySource check_policy_override(std::string_view text, const ControllerOptions& options) {
  try {
    return check_policy(text).source;
  } catch (const PolicyError& error) {
    throw std::runtime_error(error.format(options.policy_file));
  }
}

/// Joins a Controller, which only the polling thread touches, to the store's threads, the
/// planner's thread and the HTTP threads.
class ControllerDaemon final : public AdminBackend, private Controller::Listener {
 public:
  explicit ControllerDaemon(const DaemonConfig& config)
      : config_(config),
        bootstrap_files_{format_daemon_config(config), read_policy_override(config.controller)},
        runtime_(config),
        controller_(make_controller_config(), runtime_.get_sink(), *this),
        store_(config.controller) {}

  void run_until_stopped() {
    const std::filesystem::path data_directory = config_.controller.data_directory;
    const HttpServer server =
        start_admin_server(config_.address, config_.key_file, data_directory / "tls", *this);
    const std::jthread element_expiry = start_element_expiry(*this);
    try {
      runtime_.run_polling_loop(controller_, [this] {
        run_polling_tasks();
        return true;
      });
    } catch (...) {
      abandon_requests();
      throw;
    }
    abandon_requests();
  }

  std::optional<AdminResult> run_command(AdminCommand command, Duration timeout,
                                         const std::string& api_token_name) override {
    if (const auto* load = std::get_if<LoadPolicyCommand>(&command)) {
      const std::string refusal =
          store_.find_write_refusal(call_on_polling_thread([&] { return count_new_bytes(*load); }));
      if (!refusal.empty()) throw HttpError(kHttpConflict, refusal);
    }
    const AdminCommandId id = ++last_command_id_;
    std::future<AdminResult> result = call_on_polling_thread([&] {
      std::future<AdminResult> future = pending_commands_[id].get_future();
      controller_.submit_admin_command(id, std::move(command), Clock::now(), api_token_name);
      return future;
    });
    if (result.wait_for(timeout) == std::future_status::ready) return result.get();
    post_to_polling_thread([this, id] {
      controller_.cancel_admin_command(id);
      pending_commands_.erase(id);
    });
    return std::nullopt;
  }

  void read_controller(const std::function<void(const Controller&)>& reader) override {
    call_on_polling_thread([&] { reader(controller_); });
  }

  ClientSource make_client_source() override {
    const auto load_config = [this] {
      ClientConfig client;
      client.host = config_.address.host;
      client.ip_address = config_.address.ip_address;
      client.uses_shared_memory = config_.transport == "auto";
      client.mtu = config_.mtu;
      call_on_polling_thread([&] {
        for (const Member& member : controller_.get_state().get_members()) {
          if (member.role == MemberRole::kInterfaceCard && !member.is_embedded() &&
              member.state != MemberState::kDead) {
            client.interface_cards.push_back(member.address);
          }
        }
      });
      if (client.interface_cards.empty()) {
        throw std::runtime_error("this controller knows no running interface card");
      }
      return client;
    };
    return {load_config, config_.key_file};
  }

  void record_exit_statement(ExitStatement statement) override {
    call_on_polling_thread([&] { controller_.record_exit_statement(statement); });
  }

  const BootstrapFiles& get_bootstrap_files() const override { return bootstrap_files_; }

  std::string read_etcd_wait_record() const override {
    const std::filesystem::path data_directory = config_.controller.data_directory;
    std::string line;
    std::getline(std::ifstream(data_directory / kEtcdWaitFileName), line);
    return line;
  }

  bool is_etcd_start_overridden() const override {
    const std::filesystem::path data_directory = config_.controller.data_directory;
    const FileDescriptor file(
        ::open((data_directory / kEtcdOverrideFileName).c_str(), O_RDONLY | O_CLOEXEC));
    return ::flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  }

 private:
  ControllerConfig make_controller_config() {
    const ControllerOptions& options = config_.controller;
    ControllerConfig config;
    config.member = runtime_.make_member_config();
    config.start_generation = options.start_generation;
    config.has_cluster_started = has_start_record(options.data_directory, options.start_generation);
    config.rejoins_running_cluster = options.rejoin_running_cluster;
    config.is_only_host = [this] { return only_host_record_.is_only_host(); };
    config.first_allocated_id = options.first_allocated_id;
    config.start_delay = std::chrono::milliseconds(options.start_delay_ms);
    config.initial_service_card_count = options.initial_service_card_count;
    config.initial_policy_text = get_example_policy_text();
    config.initial_settings = apply_setting_values({}, options.initial_settings);
    if (bootstrap_files_.policy_text) {
      config.policy_override = check_policy_override(*bootstrap_files_.policy_text, options);
    }
    config.setting_overrides = options.settings;
    config.capacity = options.capacity;
    config.replaces_capacity = options.replaces_capacity;
    config.read_process_state = ProcessStateSampler(config.member.address.host);
    config.read_unix_time_ms = read_unix_time_ms;
    return config;
  }

  std::size_t count_new_bytes(const LoadPolicyCommand& load) const {
    std::size_t byte_count = load.text.size();
    for (const StoredSet& set : load.sets) {
      for (const SetChunk& chunk : set.chunks) {
        byte_count += controller_.get_chunk_cache().find_bytes(chunk.id) ? 0 : chunk.bytes->size();
      }
    }
    return byte_count;
  }

  void run_polling_tasks() {
    if (std::exchange(has_started_failover_, false)) {
      polling_tasks_.wait_for_task(kMaxFailoverCommitWait);
    }
    for (const TaskQueue::Task& task : polling_tasks_.take_tasks()) {
      task();
      only_host_record_.update_marker(controller_);
      runtime_.transmit_output();  // A new entry must not wait for the input that has queued.
    }
  }

  void post_to_polling_thread(TaskQueue::Task task) {
    polling_tasks_.push_task(std::move(task));
    runtime_.interrupt_wait();
  }

  template <typename Function, typename Result = std::invoke_result_t<Function>>
  Result call_on_polling_thread(Function function) {
    auto task = std::make_shared<std::packaged_task<Result()>>(std::move(function));
    std::future<Result> result = task->get_future();
    post_to_polling_thread([task = std::move(task)] { (*task)(); });
    return result.get();
  }

  /// Breaks the promises that HTTP threads wait for, so that the server can join them.
  void abandon_requests() {
    polling_tasks_.close();
    pending_commands_.clear();
  }

  /// Runs `work` on `thread`, then `finish` with its result on the polling thread. An exception
  /// from `work` ends the daemon.
  template <typename Work, typename Finish>
  void run_in_background(boost::asio::thread_pool& thread, Work work, Finish finish) {
    boost::asio::post(thread, [this, work = std::move(work), finish] {
      try {
        post_to_polling_thread([finish, result = work()] { finish(result); });
      } catch (...) {
        post_to_polling_thread(
            [error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
  }

  StoreResult run_store_request(const StoreRequest& request) {
    StoreResult result = store_.run_request(request);
    if (request.kind == StoreRequest::Kind::kAppend &&
        result.outcome == StoreResult::Outcome::kSuccess) {
      spdlog::debug("committed ring_version={} size={}", request.version, request.bytes.size());
    }
    return result;
  }

  void start_store_request(StoreRequest request) override {
    has_started_failover_ |= request.is_failover;
    auto& thread = request.is_background() ? background_store_thread_ : store_thread_;
    run_in_background(
        thread, [this, request = std::move(request)] { return run_store_request(request); },
        [this](const StoreResult& result) {
          controller_.handle_store_result(result, Clock::now());
        });
  }

  void start_plan_task(PlanTask task) override {
    run_in_background(planner_thread_, std::move(task), [this](const PlanResult& result) {
      controller_.handle_plan_result(result, Clock::now());
    });
  }

  void record_cluster_start() override {
    write_start_record(config_.controller.data_directory, config_.controller.start_generation);
  }

  void handle_admin_result(AdminResult result) override {
    if (auto command = pending_commands_.extract(result.id)) {
      result.status.store_member_problems = store_.list_member_problems();
      result.status.store_endpoints = config_.controller.etcd_endpoints;
      command.mapped().set_value(std::move(result));
    }
  }

  void handle_api_token_change(const ApiTokens& tokens) override { set_api_tokens(tokens); }

  void handle_event(const ControllerEvent& event) override {
    constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
    spdlog::log(kLevels.at(static_cast<std::size_t>(event.severity)), event.message);
  }

  const DaemonConfig& config_;
  const BootstrapFiles bootstrap_files_;
  DaemonRuntime runtime_;
  TaskQueue polling_tasks_;
  std::atomic<AdminCommandId> last_command_id_ = 0;

  // Polling thread only.
  OnlyHostRecord only_host_record_{config_, runtime_.get_key()};
  Controller controller_;
  std::map<AdminCommandId, std::promise<AdminResult>> pending_commands_;
  bool has_started_failover_ = false;

  StoreRunner store_;

  // The threads are last, so that they are joined before the other members are destroyed.
  boost::asio::thread_pool store_thread_{1};
  boost::asio::thread_pool background_store_thread_{1};
  boost::asio::thread_pool planner_thread_{1};
};

}  // namespace

void run_controller(const DaemonConfig& config) {
  request_low_scheduling_latency();
  ControllerDaemon(config).run_until_stopped();
}

}  // namespace flowring
