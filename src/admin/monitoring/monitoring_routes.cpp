#include "admin/monitoring/monitoring_routes.h"

#include <algorithm>
#include <array>
#include <mutex>

#include "admin/admin_routes.h"
#include "admin/http_error.h"
#include "admin/monitoring/dashboard_json.h"
#include "admin/monitoring/metrics.h"

namespace flowring {
namespace {

using httplib::Request;
using httplib::Response;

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
  std::optional<ClusterSample> collect_sample(const Request& request) {
    std::optional<ClusterSample> sample;
    VersionedPolicy policy;
    backend_.read_controller([&](const Controller& controller) {
      if (!controller.is_leader()) return;
      const ClusterState& state = controller.get_state();
      sample.emplace().partition_count = state.get_partition_count();
      sample->ring = summarize_ring(state);
      policy = state.get_active_policy();
    });
    if (!sample) return sample;
    sample->status = run_admin_command(backend_, request, GetStatusCommand{}).status;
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
      cached_rules_ = std::make_shared<std::vector<RuleDescription>>(describe_rules(*policy.text));
      cached_policy_version_ = policy.version;
    }
    return cached_rules_;
  }

  AdminBackend& backend_;
  std::mutex mutex_;
  RingVersion cached_policy_version_ = 0;
  std::shared_ptr<const std::vector<RuleDescription>> cached_rules_;
};

/// The library prefers Brotli, at its slowest quality, to gzip. It leaves a content provider of
/// known length uncompressed.
void send_large_content(const Request& request, Response& response, const std::string& content,
                        const char* content_type) {
  response.set_header("Cache-Control", "no-store");
  if (request.get_header_value("Accept-Encoding").find("br") == std::string::npos) {
    response.set_content(content, content_type);
    return;
  }
  response.set_content_provider(
      content.size(), content_type,
      [content](std::size_t offset, std::size_t length, httplib::DataSink& sink) {
        return offset + length <= content.size() && sink.write(content.data() + offset, length);
      });
}

void send_static_file(const StaticFile& file, Response& response) {
  response.set_header("Content-Security-Policy",
                      "default-src 'self'; base-uri 'none'; frame-ancestors 'none'");
  response.set_header("X-Content-Type-Options", "nosniff");
  response.set_header("Cache-Control", "no-cache");
  response.set_content(file.content, file.content_type);
}

}  // namespace

AccessLevel get_required_access_level(const Request& request) {
  if (request.method != "GET") return AccessLevel::kAdmin;
  if (request.path == kMetricsPath || request.path == kDashboardDataPath) {
    return AccessLevel::kMonitoring;
  }
  const bool is_static =
      std::any_of(kStaticFiles.begin(), kStaticFiles.end(),
                  [&](const StaticFile& file) { return request.path == file.path; });
  return is_static ? AccessLevel::kPublic : AccessLevel::kAdmin;
}

void add_monitoring_routes(httplib::Server& server, AdminBackend& backend) {
  const auto collector = std::make_shared<SampleCollector>(backend);
  server.Get(kMetricsPath, [collector](const Request& request, Response& response) {
    send_large_content(request, response, format_metrics(collector->collect_sample(request)),
                       "text/plain; version=0.0.4; charset=utf-8");
  });
  server.Get(kDashboardDataPath, [collector](const Request& request, Response& response) {
    const std::optional<ClusterSample> sample = collector->collect_sample(request);
    if (!sample) throw HttpError(kHttpUnavailable, "this controller is not the leader");
    send_large_content(request, response, format_dashboard_json(*sample), "application/json");
  });
  for (const StaticFile& file : kStaticFiles) {
    server.Get(file.path, [&file](const Request& /*request*/, Response& response) {
      send_static_file(file, response);
    });
  }
}

}  // namespace flowring
