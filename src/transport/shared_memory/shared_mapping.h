#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

#include "transport/file_descriptor.h"

namespace flowring {

template <typename Layout>
struct MappingDeleter {
  void operator()(Layout* layout) const { ::munmap(layout, sizeof(Layout)); }
};

/// Owns the mapping of a memory file. All zero bytes must be the initial state of `Layout`.
template <typename Layout>
using SharedMapping = std::unique_ptr<Layout, MappingDeleter<Layout>>;

/// Creates a zero-filled file without a path, which the kernel frees with its last user.
/// Throws std::system_error.
template <typename Layout>
FileDescriptor create_memory_file(const char* name) {
  FileDescriptor file(
      check_system_call(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_system_call(::ftruncate(file.get(), sizeof(Layout)), "ftruncate");
  check_system_call(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW), "F_ADD_SEALS");
  return file;
}

/// Throws std::system_error, also if the size of `file` is not that of `Layout`.
template <typename Layout>
SharedMapping<Layout> map_memory_file(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), "fstat of a shared memory file");
  if (status.st_size != sizeof(Layout)) {
    throw std::system_error(EPROTO, std::generic_category(), "wrong shared memory file size");
  }
  void* address =
      ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap of a shared memory file");
  return SharedMapping<Layout>(static_cast<Layout*>(address));
}

}  // namespace flowring
