#include "inspect/load_target.h"

#include <fmt/core.h>

#include "base/check.h"
#include "conntrack/packet_decider.h"
#include "inspect/record_commands.h"
#include "packet/flow_hasher.h"

namespace flowring {
namespace {

class ClusterTarget final : public LoadTarget {
 public:
  explicit ClusterTarget(const std::filesystem::path& directory) : client_(directory) {}

  std::vector<Verdict> load_records(std::span<const RecordSummary> records) override {
    return run_record_commands(client_, PacketKind::kLoadRecord, records);
  }

 private:
  void register_path(const DevicePath& path) override {
    const std::size_t path_index = client_.register_device_path(
        {path.input.get_name(), path.input.group}, {path.output.get_name(), path.output.group});
    FLOWRING_CHECK(path_index == get_paths().size());
  }

  Client client_;
};

class DryRunTarget final : public LoadTarget {
 public:
  explicit DryRunTarget(std::shared_ptr<const Policy> policy) : policy_(std::move(policy)) {}

  std::vector<Verdict> load_records(std::span<const RecordSummary> records) override {
    const TrackerRules rules{
        .policy = policy_.get(), .timeouts = &timeouts_, .device_paths = &get_paths()};
    std::vector<Verdict> verdicts;
    for (const RecordSummary& record : records) {
      verdicts.push_back(
          visit_descriptor(record, PacketKind::kLoadRecord, [&](const auto& descriptor) {
            return decide_without_record(hasher_.make_request(descriptor), rules, 0,
                                         record.device_path_id)
                .verdict;
          }));
    }
    return verdicts;
  }

 private:
  const std::shared_ptr<const Policy> policy_;
  const Timeouts timeouts_;
  const FlowHasher hasher_{HashKey{}};
};

}  // namespace

std::uint8_t LoadTarget::find_or_add_path(const DevicePath& path) {
  const std::size_t id = std::ranges::find(paths_, path) - paths_.begin();
  if (id > kMaxDevicePathId) {
    throw std::runtime_error(fmt::format(
        "the records have more than {} device paths, which is the maximum", kMaxDevicePathId));
  }
  if (id == paths_.size()) {
    register_path(path);
    paths_.push_back(path);
  }
  return static_cast<std::uint8_t>(id);
}

std::unique_ptr<LoadTarget> make_cluster_target(const std::filesystem::path& directory) {
  return std::make_unique<ClusterTarget>(directory);
}

std::unique_ptr<LoadTarget> make_dry_run_target(std::shared_ptr<const Policy> policy) {
  return std::make_unique<DryRunTarget>(std::move(policy));
}

}  // namespace flowring
