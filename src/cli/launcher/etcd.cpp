#include "cli/launcher/etcd.h"

#include <fmt/format.h>
#include <httplib.h>

#include "admin/http_error.h"

namespace flowring {
namespace {

std::string format_peer_url(const EtcdMember& member) {
  return "https://" + format_endpoint(member.ip_address, member.peer_port);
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

std::vector<std::string> make_etcd_arguments(const ClusterDirectory& directory,
                                             const HostState& state, std::size_t member_index) {
  const EtcdMember& member = state.etcd_members.at(member_index);
  const std::string name = get_etcd_process_name(member_index);
  std::vector<std::string> peers;
  for (const EtcdMember& peer : state.etcd_members) {
    peers.push_back(get_etcd_process_name(peers.size()) + "=" + format_peer_url(peer));
  }
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + name,
      "--data-dir=" + (directory.get_path() / name).string(),
      "--listen-client-urls=" + format_etcd_client_url(member),
      "--advertise-client-urls=" + format_etcd_client_url(member),
      "--listen-peer-urls=" + format_peer_url(member),
      "--initial-advertise-peer-urls=" + format_peer_url(member),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--pre-vote",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--logger=zap",
      "--log-level=error"};  // At "warn", etcd 3.4 logs every gateway request over TLS.
  const TlsFiles files = directory.get_tls_files();
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth",
                                       prefix + "trusted-ca-file=" + files.authority.string(),
                                       prefix + "cert-file=" + files.certificate.string(),
                                       prefix + "key-file=" + files.private_key.string()});
  }
  // A host with several addresses may connect from another one than its certificate names.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  return arguments;
}

bool is_etcd_healthy(const ClusterDirectory& directory, const EtcdMember& member) {
  const TlsFiles files = directory.get_tls_files();
  httplib::Client client(format_etcd_client_url(member), files.certificate, files.private_key);
  client.set_ca_cert_path(files.authority);
  client.set_connection_timeout(std::chrono::seconds(2));
  const httplib::Result response = client.Get("/health");
  return response && response->status == kHttpOk;
}

}  // namespace flowring
