#pragma once

#include <string>
#include <vector>

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// Returns the etcd member beside a controller: it has the next two ports.
EtcdMember make_adjacent_etcd_member(const NodeAddress& controller);

std::string format_etcd_client_url(const EtcdMember& member);
std::string get_etcd_process_name(std::size_t member_index);

/// Returns the indexes of the members of `state.etcd_members` that run on this host.
std::vector<std::size_t> list_local_etcd_members(const HostState& state);

std::filesystem::path get_etcd_wal_path(const ClusterDirectory& directory,
                                        std::size_t member_index);

/// Returns whether the member has a Raft log, with which it starts as the member that it was.
bool has_etcd_data(const ClusterDirectory& directory, std::size_t member_index);

/// Returns whether the member's data was copied or restored, so that it may lack entries and votes
/// that the member has acknowledged. False without a marker, as in the data of an earlier release.
bool is_etcd_data_copy(const ClusterDirectory& directory, std::size_t member_index);

/// Records that the member's data on this disk is its newest.
void mark_etcd_data_as_original(const ClusterDirectory& directory, std::size_t member_index);

/// Returns the command line of a member that accepts only the cluster's certificates.
std::vector<std::string> make_etcd_arguments(const ClusterDirectory& directory,
                                             const HostState& state, std::size_t member_index);

/// Returns whether `member` answers and is part of a quorum.
bool is_etcd_healthy(const ClusterDirectory& directory, const EtcdMember& member);

/// Returns whether `member` answers its peers, with or without a quorum.
bool is_etcd_started(const ClusterDirectory& directory, const EtcdMember& member);

/// Returns whether `peer` answers, and lists the member `member_index` as an initial one that has
/// never served. Only such a member may start without data.
bool is_etcd_member_new(const ClusterDirectory& directory, std::size_t member_index,
                        const EtcdMember& peer);

/// Takes one step towards making the stopped member `member_index` a new member without data,
/// through `peer`. Returns true when it is ready to start. Throws HttpError if etcd refuses for
/// now.
bool reset_etcd_member(const ClusterDirectory& directory, const HostState& state,
                       std::size_t member_index, const EtcdMember& peer);

}  // namespace flowring
