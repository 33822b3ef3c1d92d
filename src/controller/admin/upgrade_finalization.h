#pragma once

#include "controller/admin/admin_operation.h"

namespace flowring {

/// `context` must outlive the result.
std::unique_ptr<AdminOperation> make_finalization(FinalizeUpgradeCommand command,
                                                  const ControllerContext& context);

}  // namespace flowring
