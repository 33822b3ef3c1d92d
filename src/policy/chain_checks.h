#pragma once

#include <vector>

#include "policy/chain_flattener.h"

namespace flowring::policy {

/// Reports what `chain`, on the hook prerouting, forward or postrouting, and the chains that it
/// reaches cannot do there. Hides established packets from the rules that log them at a limited
/// rate. Returns false if the chain has no effect on any packet.
bool check_base_chain(ResolvedChain& chain, ErrorList& errors,
                      std::vector<PolicyMessage>& warnings);

}  // namespace flowring::policy
