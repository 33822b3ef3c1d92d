#include "daemon/element_expiry.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>

#include "admin/policy_routes.h"
#include "policy/element_deadlines.h"
#include "policy/policy_source.h"

namespace flowring {
namespace {

constexpr std::chrono::seconds kCommandTimeout(60);
/// Deadlines are whole seconds, and the thread wakes at each.
constexpr std::chrono::seconds kPollInterval(1);

class ElementExpiry {
 public:
  explicit ElementExpiry(AdminBackend& backend) : backend_(backend) {}

  void delete_due_elements() {
    if (!find_due_policy()) return;
    const std::unique_lock lock(backend_.get_policy_mutex(), kCommandTimeout);
    const std::optional<VersionedPolicy> policy = lock ? find_due_policy() : std::nullopt;
    std::optional<PolicySource> source =
        policy ? find_policy_source(backend_, *policy) : std::nullopt;
    if (!source) return;
    auto [text, sets] = delete_expired_elements(std::move(*source), WallTime::clock::now());
    // The next poll repeats a command that fails.
    backend_.run_command(LoadPolicyCommand{std::move(text), std::move(sets), policy->version},
                         kCommandTimeout, /*api_token_name=*/"");
  }

 private:
  /// Returns the latest policy if this controller leads and an element has expired.
  std::optional<VersionedPolicy> find_due_policy() {
    std::optional<VersionedPolicy> due_policy;
    backend_.read_controller([&](const Controller& controller) {
      const VersionedPolicy& policy = controller.get_state().get_latest_policy();
      if (!controller.is_leader()) return;
      if (policy.version != policy_version_) {
        const std::optional<StoredSets> sets =
            controller.get_chunk_cache().resolve_sets(policy.sets);
        if (!sets) return;
        policy_version_ = policy.version;
        deadline_ = find_next_deadline(*sets);
      }
      if (deadline_ && *deadline_ <= WallTime::clock::now()) due_policy = policy;
    });
    return due_policy;
  }

  AdminBackend& backend_;
  /// The earliest one of the policy `policy_version_`.
  std::optional<Deadline> deadline_;
  RingVersion policy_version_ = 0;
};

}  // namespace

std::jthread start_element_expiry(AdminBackend& backend) {
  return std::jthread([&backend](const std::stop_token& stop_token) {
    ElementExpiry expiry(backend);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_signal;
    std::string last_error;
    while (!stop_signal.wait_for(
        lock, stop_token, kPollInterval - WallTime::clock::now().time_since_epoch() % kPollInterval,
        [&] { return stop_token.stop_requested(); })) {
      try {
        expiry.delete_due_elements();
        last_error.clear();
      } catch (const std::future_error&) {
        return;  // The daemon stops.
      } catch (const std::exception& error) {
        if (std::exchange(last_error, error.what()) != error.what()) {
          spdlog::warn("cannot delete the policy's expired elements: {}", last_error);
        }
      }
    }
  });
}

}  // namespace flowring
