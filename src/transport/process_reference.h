#pragma once

#include <fcntl.h>

#include <array>

#include "transport/file_descriptor.h"

namespace flowring {

/// A reference that fork() copies, and that exec() or the process's exit releases. It is the write
/// end of a pipe, so the kernel counts the copies.
class ProcessReference {
 public:
  /// Throws std::system_error.
  ProcessReference() {
    std::array<int, 2> ends{};
    check_system_call(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe2");
    read_end_ = FileDescriptor(ends[0]);
    write_end_ = FileDescriptor(ends[1]);
  }

  /// Returns true if no other process has a copy. Idempotent.
  bool release_reference() {
    write_end_ = {};
    char byte = 0;
    return ::read(read_end_.get(), &byte, 1) == 0;
  }

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

}  // namespace flowring
