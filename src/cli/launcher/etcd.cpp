#include "cli/launcher/etcd.h"

#include <fmt/format.h>
#include <httplib.h>

#include <algorithm>

#include "admin/admin_client.h"
#include "admin/http_error.h"
#include "base/text_file.h"

namespace flowring {
namespace {

std::string format_peer_url(const EtcdMember& member) {
  return "https://" + format_endpoint(member.ip_address, member.peer_port);
}

/// Exists once the member was added to a running etcd cluster, which it must not bootstrap.
std::filesystem::path get_addition_marker_path(const ClusterDirectory& directory,
                                               const std::string& name) {
  return directory.get_path() / name / "added-to-cluster";
}

/// The data stays the same member's when the cluster key changes, so the marker has a fixed key.
LocalMarker get_data_marker(const ClusterDirectory& directory, std::size_t member_index) {
  return {directory.get_path() / get_etcd_process_name(member_index) / "original", ClusterKey{}};
}

std::unique_ptr<httplib::SSLClient> make_client(const ClusterDirectory& directory,
                                                const EtcdMember& member) {
  block_pipe_signal();
  const TlsFiles files = directory.get_tls_files();
  // The library cannot parse a URL whose IPv6 address has a letter.
  auto client = std::make_unique<httplib::SSLClient>(member.ip_address, member.client_port,
                                                     files.certificate, files.private_key);
  client->set_ca_cert_path(files.authority);
  client->set_connection_timeout(std::chrono::seconds(2));
  return client;
}

/// Unlike the client port, the peer port serves before the member has seen a quorum.
httplib::Result get_from_peer_port(const ClusterDirectory& directory, const EtcdMember& member,
                                   const std::string& path) {
  return make_client(directory, {member.ip_address, member.peer_port, member.peer_port})->Get(path);
}

nlohmann::json call_member_api(httplib::SSLClient& client, const std::string& operation,
                               const nlohmann::json& request) {
  const httplib::Result response =
      client.Post("/v3/cluster/member/" + operation, request.dump(), "application/json");
  if (!response || response->status != kHttpOk) {
    throw HttpError(kHttpUnavailable,
                    fmt::format("etcd member {} failed: {}", operation,
                                response ? response->body : httplib::to_string(response.error())));
  }
  return nlohmann::json::parse(response->body);
}

}  // namespace

EtcdMember make_adjacent_etcd_member(const NodeAddress& controller) {
  return {controller.ip_address, static_cast<std::uint16_t>(controller.port + 1),
          static_cast<std::uint16_t>(controller.port + 2)};
}

std::string format_etcd_client_url(const EtcdMember& member) {
  return "https://" + format_endpoint(member.ip_address, member.client_port);
}

std::string get_etcd_process_name(std::size_t member_index) {
  return fmt::format("etcd-{}", member_index + 1);
}

std::vector<std::size_t> list_local_etcd_members(const HostState& state) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; state.uses_etcd && index < state.etcd_members.size(); ++index) {
    if (state.etcd_members[index].ip_address == state.address.ip_address) indexes.push_back(index);
  }
  return indexes;
}

std::filesystem::path get_etcd_wal_path(const ClusterDirectory& directory,
                                        std::size_t member_index) {
  return directory.get_path() / get_etcd_process_name(member_index) / "member" / "wal";
}

bool has_etcd_data(const ClusterDirectory& directory, std::size_t member_index) {
  return std::filesystem::exists(get_etcd_wal_path(directory, member_index));
}

bool is_etcd_data_copy(const ClusterDirectory& directory, std::size_t member_index) {
  return has_etcd_data(directory, member_index) &&
         get_data_marker(directory, member_index).is_copy();
}

void mark_etcd_data_as_original(const ClusterDirectory& directory, std::size_t member_index) {
  std::filesystem::create_directory(directory.get_path() / get_etcd_process_name(member_index));
  get_data_marker(directory, member_index).create_file();
}

std::vector<std::string> make_etcd_arguments(const ClusterDirectory& directory,
                                             const HostState& state, std::size_t member_index) {
  const EtcdMember& member = state.etcd_members.at(member_index);
  const std::string name = get_etcd_process_name(member_index);
  std::vector<std::string> peers;
  for (const EtcdMember& peer : state.etcd_members) {
    peers.push_back(get_etcd_process_name(peers.size()) + "=" + format_peer_url(peer));
  }
  std::vector<std::string> arguments = {
      "etcd", "--name=" + name, "--data-dir=" + (directory.get_path() / name).string(),
      "--listen-client-urls=" + format_etcd_client_url(member),
      "--advertise-client-urls=" + format_etcd_client_url(member),
      "--listen-peer-urls=" + format_peer_url(member),
      "--initial-advertise-peer-urls=" + format_peer_url(member),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--pre-vote",
      "--heartbeat-interval=50", "--election-timeout=500",
      // etcd keeps these entries and 5,000 more in memory. See journal/decisions/etcd-memory.md.
      "--snapshot-count=2000", "--logger=zap",
      "--log-level=error"};  // At "warn", etcd 3.4 logs every gateway request over TLS.
  const TlsFiles files = directory.get_tls_files();
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth",
                                       prefix + "trusted-ca-file=" + files.authority.string(),
                                       prefix + "cert-file=" + files.certificate.string(),
                                       prefix + "key-file=" + files.private_key.string()});
  }
  if (std::filesystem::exists(get_addition_marker_path(directory, name))) {
    arguments.emplace_back("--initial-cluster-state=existing");
  }
  // A host with several addresses may connect from another one than its certificate names.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  return arguments;
}

bool is_etcd_healthy(const ClusterDirectory& directory, const EtcdMember& member) {
  const httplib::Result response = make_client(directory, member)->Get("/health");
  return response && response->status == kHttpOk;
}

bool is_etcd_started(const ClusterDirectory& directory, const EtcdMember& member) {
  const httplib::Result response = get_from_peer_port(directory, member, "/version");
  return response && response->status == kHttpOk;
}

bool is_etcd_member_new(const ClusterDirectory& directory, std::size_t member_index,
                        const EtcdMember& peer) {
  using nlohmann::json;
  const httplib::Result response = get_from_peer_port(directory, peer, "/members");
  if (!response || response->status != kHttpOk) return false;
  // An added member has no name, and no member has client URLs, until it has served.
  return std::ranges::any_of(json::parse(response->body), [&](const json& member) {
    return member.value("name", "") == get_etcd_process_name(member_index) &&
           !member.contains("clientURLs");
  });
}

bool reset_etcd_member(const ClusterDirectory& directory, const HostState& state,
                       std::size_t member_index, const EtcdMember& peer) {
  using nlohmann::json;
  const auto client = make_client(directory, peer);
  const json urls = json::array({format_peer_url(state.etcd_members.at(member_index))});
  const json list = call_member_api(*client, "list", json::object());
  for (const json& member : list.at("members")) {
    if (member.at("peerURLs") == urls) {
      call_member_api(*client, "remove", {{"ID", member.at("ID")}});
      return false;
    }
  }
  call_member_api(*client, "add", {{"peerURLs", urls}});
  const std::string name = get_etcd_process_name(member_index);
  std::filesystem::remove_all(directory.get_path() / name);
  std::filesystem::create_directory(directory.get_path() / name);
  write_text_file(get_addition_marker_path(directory, name), "");
  return true;
}

}  // namespace flowring
