#include "cli/bridge_reporter.h"

#include <cstdio>

#include "admin/bridge_registry.h"

namespace flowring {

BridgeReporter::BridgeReporter(const std::filesystem::path& directory)
    : directory_(directory), thread_(std::bind_front(&BridgeReporter::send_reports, this)) {}

void BridgeReporter::publish_report(const bridge::BridgeReport& report) {
  std::unique_lock lock(mutex_);
  const bool is_first = !report_;
  if (is_first || report_->state != report.state) {
    has_new_state_ = true;
    state_changed_.notify_one();
  }
  report_ = report;
  if (is_first) {
    // The status then lists the bridge by the time it announces itself.
    state_changed_.wait_for(lock, BridgeRegistry::kReportInterval,
                            [&] { return has_sent_report_; });
  }
}

void BridgeReporter::send_reports(const std::stop_token& stop_token) {
  std::string logged_error;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, stop_token, BridgeRegistry::kReportInterval,
                            [&] { return std::exchange(has_new_state_, false); });
    if (!report_ || stop_token.stop_requested()) continue;
    const nlohmann::json body = *report_;
    lock.unlock();
    try {
      directory_.connect().post_to_all_controllers("/v1/bridges/report", body);
      logged_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(logged_error, error.what()) != error.what()) {
        std::fprintf(stderr, "warning: cannot report to the controllers: %s\n", error.what());
      }
    }
    lock.lock();
    has_sent_report_ = true;
    state_changed_.notify_one();
  }
}

void BridgeReporter::withdraw_report() {
  thread_ = {};
  try {
    if (report_) remove_bridge(directory_, report_->name);
  } catch (const std::runtime_error& error) {
    std::fprintf(stderr, "warning: cannot remove the bridge from the status: %s\n", error.what());
  }
}

bool remove_bridge(const ClusterDirectory& directory, const std::string& name) {
  const auto replies =
      directory.connect().post_to_all_controllers("/v1/bridges/remove", {{"name", name}});
  return std::any_of(replies.begin(), replies.end(),
                     [](const nlohmann::json& reply) { return reply.value("removed", false); });
}

}  // namespace flowring
