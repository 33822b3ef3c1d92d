#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/monitoring/health.h"
#include "controller/admin/admin.h"

// The JSON forms of docs/http-api.md. nlohmann::json finds these functions by their names.

namespace flowring {

void to_json(nlohmann::json& output, const NodeAddress& address);
void from_json(const nlohmann::json& input, NodeAddress& address);
void to_json(nlohmann::json& output, const ProtocolRange& range);
void to_json(nlohmann::json& output, const ClientIdentity& client);
void to_json(nlohmann::json& output, const Member& member);
void to_json(nlohmann::json& output, const MemberStatus& status);
void to_json(nlohmann::json& output, const ClusterEvent& event);
void to_json(nlohmann::json& output, const AddressRate& rate);
void to_json(nlohmann::json& output, const HealthProblem& problem);
void to_json(nlohmann::json& output, const Health& health);
void to_json(nlohmann::json& output, const ClusterStatus& status);
void to_json(nlohmann::json& output, const RebalanceSummary& summary);

}  // namespace flowring
