#include "cli/launcher/pid_namespace_lock.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

// The lock covers one byte of the directory, whose offset is the namespace's inode number.

namespace flowring {
namespace {

off_t get_pid_namespace_id() {
  struct stat status {};
  check_system_call(::stat("/proc/self/ns/pid", &status), "/proc/self/ns/pid");
  return static_cast<off_t>(status.st_ino);
}

FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC),
                                          "cannot open directory=" + path.string()));
}

/// A `size` of 0 extends the range without limit.
struct flock describe_range(short type, off_t offset, off_t size) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = size, .l_pid = 0};
}

}  // namespace

FileDescriptor lock_pid_namespace(const std::filesystem::path& pid_directory) {
  FileDescriptor directory = open_directory(pid_directory);
  const struct flock range = describe_range(F_RDLCK, get_pid_namespace_id(), 1);
  check_system_call(::fcntl(directory.get(), F_OFD_SETLK, &range),
                    "cannot lock directory=" + pid_directory.string());
  return directory;
}

void check_pid_namespace(const std::filesystem::path& pid_directory) {
  if (std::filesystem::read_symlink("/proc/self") != std::to_string(::getpid())) {
    throw std::runtime_error("/proc belongs to another PID namespace: mount this namespace's own");
  }
  if (!std::filesystem::exists(pid_directory)) return;
  const FileDescriptor directory = open_directory(pid_directory);
  const off_t own_id = get_pid_namespace_id();
  for (struct flock range :
       {describe_range(F_WRLCK, 0, own_id), describe_range(F_WRLCK, own_id + 1, 0)}) {
    check_system_call(::fcntl(directory.get(), F_OFD_GETLK, &range),
                      "cannot test the locks of directory=" + pid_directory.string());
    if (range.l_type != F_UNLCK) {
      throw std::runtime_error(fmt::format(
          "the processes of directory={} run in the PID namespace pid:[{}], not in "
          "pid:[{}]: run this command in the container or on the host that started them",
          pid_directory.parent_path().string(), range.l_start, own_id));
    }
  }
}

}  // namespace flowring
