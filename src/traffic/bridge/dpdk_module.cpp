#include "traffic/bridge/dpdk_module.h"

#include <dlfcn.h>

#include <stdexcept>

#include <fmt/core.h>

namespace flowring::bridge {

std::unique_ptr<Backend> open_dpdk_ports(const BridgeOptions& options) {
  // Never unloaded, because DPDK's own threads run until the process exits.
  void* module = ::dlopen("libflowring_dpdk.so", RTLD_NOW);
  void* symbol = module != nullptr ? ::dlsym(module, "flowring_create_dpdk_backend") : nullptr;
  if (symbol == nullptr) {
    throw std::runtime_error(fmt::format("--dpdk cannot load its libraries: {}", ::dlerror()));
  }
  return std::unique_ptr<Backend>(
      reinterpret_cast<decltype(&flowring_create_dpdk_backend)>(symbol)(options));
}

}  // namespace flowring::bridge
