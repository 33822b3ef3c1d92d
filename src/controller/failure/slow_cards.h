#pragma once

#include "controller/admin/admin.h"

namespace flowring {

/// Sets the `slowness_reason` of one end of each slow link: of the interface card if most of its
/// links are slow, and otherwise of the service card. A slow card is not failed over, because it
/// would seem healthy as soon as it had no load. See journal/failure-detection.md.
void mark_slow_cards(ClusterStatus& status);

}  // namespace flowring
