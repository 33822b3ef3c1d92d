#pragma once

#include <thread>

#include "admin/admin_backend.h"

namespace flowring {

/// Starts a thread that deletes the policy's expired elements while this controller leads. It
/// blocks in `backend` as an HTTP thread does.
std::jthread start_element_expiry(AdminBackend& backend);

}  // namespace flowring
