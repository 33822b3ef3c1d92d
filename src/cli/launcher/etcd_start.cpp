#include "cli/launcher/etcd_start.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdio>
#include <future>

#include "admin/http_error.h"
#include "base/text_file.h"
#include "cli/launcher/cluster_init.h"
#include "cli/launcher/etcd.h"
#include "daemon/start_record.h"
#include "store/etcd_wal.h"

namespace flowring {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RaftPosition, term, index)

namespace {

using nlohmann::json;
using namespace std::chrono_literals;

struct WaitRecord {
  RaftPosition log_end = {};
  bool is_excluded = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaitRecord, log_end, is_excluded)

std::filesystem::path get_record_path(const ClusterDirectory& directory) {
  return directory.get_path() / kEtcdWaitFileName;
}

void save_wait_record(const ClusterDirectory& directory, const WaitRecord& record) {
  write_text_file(get_record_path(directory), json(record).dump() + "\n");
}

WaitRecord load_wait_record(const ClusterDirectory& directory) {
  return json::parse(read_text_file(get_record_path(directory)));
}

/// Returns each controller's GET /v1/etcd-wait, or an empty object if it does not answer.
std::vector<json> query_controllers(const ClusterDirectory& directory, const HostState& state) {
  std::vector<std::future<json>> requests;
  requests.reserve(state.controllers.size());
  for (const NodeAddress& controller : state.controllers) {
    requests.push_back(std::async(std::launch::async, [&] {
      try {
        return AdminClient({controller}, directory.get_key_path())
            .call_any_controller("/v1/etcd-wait", {}, 1s);
      } catch (const HttpError&) {
        return json::object();
      }
    }));
  }
  std::vector<json> replies(requests.size());
  std::ranges::transform(requests, replies.begin(), &std::future<json>::get);
  return replies;
}

/// Asks all members at once, because one that is silent or has never seen a quorum takes seconds.
bool has_quorum(const ClusterDirectory& directory, const HostState& state) {
  std::vector<std::future<bool>> requests;
  requests.reserve(state.etcd_members.size());
  for (const EtcdMember& member : state.etcd_members) {
    requests.push_back(
        std::async(std::launch::async, is_etcd_healthy, std::cref(directory), member));
  }
  return std::ranges::any_of(requests, &std::future<bool>::get);
}

/// The other members of a new cluster have no data, so they cannot wait with an older log.
bool may_create_cluster(const ClusterDirectory& directory, const HostState& state,
                        std::size_t index) {
  return is_only_host(directory) || (index == 0 && is_loopback_address(state.address.ip_address));
}

/// Returns whether the member `member_index`, whose wait record is `own`, need not be deferred.
bool can_start_member(const ClusterDirectory& directory, const HostState& state,
                      std::size_t member_index, const WaitRecord& own) {
  const std::vector<json> replies = query_controllers(directory, state);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].value("is_overridden", false)) return true;
    if (index == member_index || !replies[index].contains("record")) continue;
    const WaitRecord other = replies[index].at("record");
    if (other.is_excluded || std::pair(other.log_end, index) < std::pair(own.log_end, member_index))
      return true;
  }
  return has_quorum(directory, state);
}

bool try_defer_member(const ClusterDirectory& directory, const HostState& state,
                      std::size_t index) {
  if (!has_etcd_data(directory, index) || may_create_cluster(directory, state, index)) return false;
  const WaitRecord record{.log_end = read_raft_log_end(get_etcd_wal_path(directory, index))};
  if (can_start_member(directory, state, index, record)) return false;
  save_wait_record(directory, record);
  // fmt::print() would throw once the terminal is gone.
  std::fprintf(stderr,
               "%s waits for all three controller hosts, because any two may lack the last "
               "changes. If one will not return, run `flowring restart --without-peer ADDRESS`\n",
               get_etcd_process_name(index).c_str());
  return true;
}

/// Returns why the only member of this host must not vote with its data, or "".
std::string find_exclusion_reason(const ClusterDirectory& directory, const HostState& state,
                                  std::size_t index) {
  if (is_etcd_data_copy(directory, index)) return "has a copy of its data, which may be old";
  if (has_etcd_data(directory, index) || is_only_host(directory) ||
      is_loopback_address(state.address.ip_address)) {
    return {};
  }
  const bool is_new = std::ranges::any_of(state.etcd_members, [&](const EtcdMember& peer) {
    return is_etcd_member_new(directory, index, peer);
  });
  return is_new ? "" : "has no data";
}

void exclude_member(const ClusterDirectory& directory, std::size_t index,
                    const std::string& reason) {
  save_wait_record(directory, {.is_excluded = true});
  std::fprintf(stderr, "%s %s: replacing that member when the other two have a quorum\n",
               get_etcd_process_name(index).c_str(), reason.c_str());
}

void start_member(const ClusterDirectory& directory, std::size_t index, Launch& launch) {
  launch.restart_process(get_etcd_process_name(index));
  std::filesystem::remove(get_record_path(directory));
}

/// Starts this host's members `indexes`, and excludes one that exits because its data is missing,
/// old or damaged. The caller holds the lock. If it passes that as `lock`, the wait releases it.
void start_and_check_members(const ClusterDirectory& directory, const HostState& state,
                             const std::vector<std::size_t>& indexes, Launch& launch,
                             FileDescriptor* lock = nullptr) {
  const std::vector<EtcdMember>& members = state.etcd_members;
  const auto is_started = [&](const EtcdMember& member) {
    return is_etcd_started(directory, member);
  };
  const bool had_quorum = has_quorum(directory, state);
  for (const std::size_t index : indexes) start_member(directory, index, launch);
  if (lock != nullptr) *lock = {};
  try {
    for (const std::size_t index : indexes) {
      launch.wait_until(
          get_etcd_process_name(index) + (had_quorum ? " has caught up" : " has started"), [&] {
            return had_quorum ? is_etcd_healthy(directory, members[index])
                              : is_started(members[index]);
          });
    }
  } catch (const ProcessExitError&) {
    std::vector<std::size_t> exited_indexes = indexes;
    std::erase_if(exited_indexes, [&](std::size_t index) {
      return !launch.has_exited(get_etcd_process_name(index));
    });
    // Only the other members can replace it, and a new cluster may have none.
    const bool has_peer = indexes.size() > 1 ||
                          !may_create_cluster(directory, state, indexes.front()) ||
                          std::ranges::any_of(members, is_started);
    if (exited_indexes.size() != 1 || !has_peer) throw;
    if (lock != nullptr) *lock = directory.acquire_lock();
    const std::string name = get_etcd_process_name(exited_indexes.front());
    exclude_member(
        directory, exited_indexes.front(),
        fmt::format("cannot rejoin with its data (see {})", directory.get_log_path(name).string()));
    launch.remove_process(name);
  }
}

bool try_replace_member(const ClusterDirectory& directory, const HostState& state,
                        std::size_t index, Launch& launch) {
  const auto is_healthy = [&](const EtcdMember& member) {
    return is_etcd_healthy(directory, member);
  };
  const auto peer = std::ranges::find_if(state.etcd_members, is_healthy);
  if (peer == state.etcd_members.end()) return false;
  try {
    const FileDescriptor lock = directory.acquire_lock();
    launch.check_host_is_up();
    if (find_waiting_etcd_member(directory, state) != index ||
        !reset_etcd_member(directory, state, index, *peer)) {
      return false;
    }
    start_member(directory, index, launch);
  } catch (const HttpError&) {
    return false;  // etcd adds no member in the first seconds of a quorum. The cards need not wait.
  }
  launch.wait_until(get_etcd_process_name(index) + " has caught up",
                    [&] { return is_healthy(state.etcd_members[index]); });
  return true;
}

}  // namespace

void start_etcd_members(const ClusterDirectory& directory, const HostState& state, Launch& launch) {
  const std::vector<std::size_t> indexes = list_local_etcd_members(state);
  if (indexes.empty()) return;
  // Members that share a directory are restored together, and so agree.
  if (indexes.size() == 1) {
    if (const std::string reason = find_exclusion_reason(directory, state, indexes.front());
        !reason.empty()) {
      exclude_member(directory, indexes.front(), reason);
      std::fprintf(stderr, "that takes `up` or `join` on both other controller hosts. %s\n",
                   has_etcd_data(directory, indexes.front())
                       ? "If one of them has lost its data too, run `flowring down` and `flowring "
                         "init --force` here, and repeat this command"
                       : "A new cluster needs `flowring init` on the first host");
      return;
    }
    if (try_defer_member(directory, state, indexes.front())) return;
  }
  start_and_check_members(directory, state, indexes, launch);
}

void defer_crashed_etcd_member(const ClusterDirectory& directory, const HostState& state) {
  const std::vector<std::size_t> indexes = list_local_etcd_members(state);
  // A running process shows that the disk is the same.
  if (indexes.size() != 1 || directory.count_running_processes() != 0 ||
      find_waiting_etcd_member(directory, state) || is_etcd_data_copy(directory, indexes.front())) {
    return;
  }
  if (try_defer_member(directory, state, indexes.front())) {
    directory.remove_processes({get_etcd_process_name(indexes.front())});
  } else {
    // A power loss may have undone the removal of an earlier record.
    std::filesystem::remove(get_record_path(directory));
  }
}

std::optional<std::size_t> find_waiting_etcd_member(const ClusterDirectory& directory,
                                                    const HostState& state) {
  if (!std::filesystem::exists(get_record_path(directory))) return std::nullopt;
  for (const std::size_t index : list_local_etcd_members(state)) {
    if (!std::filesystem::exists(directory.get_pid_path(get_etcd_process_name(index))))
      return index;
  }
  return std::nullopt;
}

bool has_deferred_etcd_member(const ClusterDirectory& directory, const HostState& state) {
  const FileDescriptor lock = directory.acquire_lock();
  return find_waiting_etcd_member(directory, state) && !load_wait_record(directory).is_excluded;
}

bool advance_etcd_start(const ClusterDirectory& directory, const HostState& state, Launch& launch) {
  FileDescriptor lock = directory.acquire_lock();
  const std::optional<std::size_t> index = find_waiting_etcd_member(directory, state);
  if (!index) return true;
  const WaitRecord record = load_wait_record(directory);
  lock = {};
  if (record.is_excluded) return try_replace_member(directory, state, *index, launch);
  if (!can_start_member(directory, state, *index, record)) return false;
  lock = directory.acquire_lock();
  if (find_waiting_etcd_member(directory, state) == index) {
    start_and_check_members(directory, state, {*index}, launch, &lock);
  }
  return !find_waiting_etcd_member(directory, state);
}

void start_etcd_without_peer(const ClusterDirectory& directory, const HostState& state,
                             const std::string& ip_address) {
  if (list_local_etcd_members(state).size() != 1) {
    throw std::runtime_error("--without-peer must run on one of three controller hosts");
  }
  const auto peer = std::ranges::find(state.controllers, ip_address, &NodeAddress::ip_address);
  if (peer == state.controllers.end() || ip_address == state.address.ip_address) {
    throw std::invalid_argument(
        fmt::format("--without-peer={} is not the address of another controller host", ip_address));
  }
  if (!query_controllers(directory, state).at(peer - state.controllers.begin()).empty()) {
    throw std::runtime_error(
        fmt::format("the controller at address={} answers, so the start can use it", ip_address));
  }
  const std::filesystem::path path = directory.get_path() / kEtcdOverrideFileName;
  const std::string operation = "cannot lock file=" + path.string();
  const FileDescriptor override_lock(check_system_call(
      ::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), operation));
  check_system_call(::flock(override_lock.get(), LOCK_EX), operation);
  Launch launch(directory, state);
  launch.commit();
  launch.wait_until("the other two controller hosts have a quorum",
                    [&] { return has_quorum(directory, state); });
}

}  // namespace flowring
