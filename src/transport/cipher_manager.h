#pragma once

#include <intel-ipsec-mb.h>

#include "base/check.h"

namespace flowring {

/// Returns intel-ipsec-mb's functions for this CPU. Its GCM and SHA functions keep no state in the
/// manager, so all threads share one. It is never freed, so it also works in an exit handler.
inline const IMB_MGR* get_cipher_manager() {
  static const IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    FLOWRING_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    FLOWRING_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return kManager;
}

}  // namespace flowring
