#pragma once

#include <cstdint>

#include "base/fixed_string.h"
#include "wire/message.h"

// The messages by which a client and an interface card of any two releases find out whether they
// can work together. Their layouts belong to kTransportVersion.

namespace flowring {

/// The process of a client, as `flowring upgrade` names it.
struct ClientIdentity {
  ProtocolRange protocols = get_supported_protocols();
  std::uint32_t pid = 0;
  FixedString<64> host{};
  FixedString<32> program{};

  auto operator<=>(const ClientIdentity&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// kClientHello. The card answers with kClusterView, or with kProtocolRefusal.
struct ClientHello {
  MessageHeader header{.type = MessageType::kClientHello};
  std::uint32_t session_id = 0;
  std::uint32_t reserved = 0;
  ClientIdentity identity{};
};

/// kProtocolRefusal: the client does not support the cluster's version, and gets no session.
struct ProtocolRefusal {
  MessageHeader header{.type = MessageType::kProtocolRefusal};
  ProtocolVersion active_version = 0;
};

static_assert(sizeof(ClientHello) == 120 && sizeof(ProtocolRefusal) == 12);

}  // namespace flowring
