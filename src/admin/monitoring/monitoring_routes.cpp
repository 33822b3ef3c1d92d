#include "admin/monitoring/monitoring_routes.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/admin_routes.h"
#include "admin/http_error.h"
#include "admin/monitoring/dashboard_json.h"
#include "admin/monitoring/metrics.h"
#include "admin/policy_routes.h"
#include "admin/token_routes.h"

namespace flowring {
namespace {

constexpr const char* kMetricsPath = "/metrics";
constexpr const char* kDashboardDataPath = "/dashboard/data";

struct StaticFile {
  const char* path;
  const char* content_type;
  const char* content;
};

constexpr std::array kStaticFiles = {
#include "dashboard_files.inc"
};

/// Thread-safe.
class SampleCollector {
 public:
  explicit SampleCollector(AdminBackend& backend) : backend_(backend) {}

  /// Polls every card. Returns nothing if this controller does not lead.
  std::optional<ClusterSample> collect_sample(const HttpRequest& request) {
    std::optional<ClusterSample> sample;
    VersionedPolicy policy;
    backend_.read_controller([&](const Controller& controller) {
      if (!controller.is_leader()) return;
      sample.emplace().partition_count = controller.get_state().get_partition_count();
      policy = controller.get_state().get_active_policy();
    });
    if (!sample) return sample;
    sample->status = run_admin_command(backend_, request, GetStatusCommand{}).status;
    MemberTable members;
    for (const MemberStatus& card : sample->status.service_cards) {
      members.update_member(card.member);
    }
    backend_.read_controller([&](const Controller& controller) {
      sample->ring = summarize_ring(controller.get_state(), members);
    });
    sample->bridges = backend_.get_bridges().list_reports(Clock::now());
    if (policy.text && policy.version == sample->status.policy_version) {
      sample->rules = get_rules(policy);
    }
    return sample;
  }

 private:
  std::shared_ptr<const std::vector<RuleDescription>> get_rules(const VersionedPolicy& policy) {
    const std::lock_guard lock(mutex_);
    if (policy.version != cached_policy_version_) {
      const std::optional<PolicySource> source = find_policy_source(backend_, policy);
      if (!source) return ClusterSample().rules;
      cached_rules_ = std::make_shared<std::vector<RuleDescription>>(describe_rules(*source));
      cached_policy_version_ = policy.version;
    }
    return cached_rules_;
  }

  AdminBackend& backend_;
  std::mutex mutex_;
  RingVersion cached_policy_version_ = 0;
  std::shared_ptr<const std::vector<RuleDescription>> cached_rules_;
};

HttpResponse make_sample_response(std::string content, const char* content_type) {
  return {.headers = {{"Content-Type", content_type}, {"Cache-Control", "no-store"}},
          .body = std::move(content)};
}

[[noreturn]] void throw_follower_error(AdminBackend& backend) {
  std::string problem;
  backend.read_controller([&](const Controller& controller) {
    problem = controller.describe_store_problem(Clock::now());
  });
  throw HttpError(kHttpUnavailable,
                  "this controller is not the leader" +
                      (problem.empty() ? "" : "; its metadata store has a problem: " + problem));
}

HttpResponse make_file_response(const StaticFile& file) {
  return {.headers = {{"Content-Type", file.content_type},
                      {"Content-Security-Policy",
                       "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"},
                      {"X-Content-Type-Options", "nosniff"},
                      {"Cache-Control", "no-cache"}},
          .body = file.content};
}

}  // namespace

AccessLevel get_required_access_level(const HttpRequest& request) {
  if (request.path.starts_with(kKeyRoutePrefix)) return AccessLevel::kKeyHolder;
  if (request.method != "GET") return AccessLevel::kAdmin;
  if (request.path == kMetricsPath || request.path == kDashboardDataPath) {
    return AccessLevel::kMonitoring;
  }
  const bool is_static =
      std::any_of(kStaticFiles.begin(), kStaticFiles.end(),
                  [&](const StaticFile& file) { return request.path == file.path; });
  return is_static ? AccessLevel::kPublic : AccessLevel::kAdmin;
}

void add_monitoring_routes(HttpRoutes& routes, AdminBackend& backend) {
  const auto collector = std::make_shared<SampleCollector>(backend);
  const std::string method = "GET ";
  routes[method + kMetricsPath] = [collector](const HttpRequest& request) {
    return make_sample_response(format_metrics(collector->collect_sample(request)),
                                "text/plain; version=0.0.4; charset=utf-8");
  };
  routes[method + kDashboardDataPath] = [collector, &backend](const HttpRequest& request) {
    const std::optional<ClusterSample> sample = collector->collect_sample(request);
    if (!sample) throw_follower_error(backend);
    return make_sample_response(format_dashboard_json(*sample), "application/json");
  };
  for (const StaticFile& file : kStaticFiles) {
    routes[method + file.path] = [&file](const HttpRequest& /*request*/) {
      return make_file_response(file);
    };
  }
}

}  // namespace flowring
