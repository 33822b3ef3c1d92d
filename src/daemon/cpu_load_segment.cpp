#include "daemon/cpu_load_segment.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/shm.h>

#include "transport/file_descriptor.h"

namespace flowring {
namespace {

/// Ids recur after a reboot, so the size is one that no other program is likely to use.
constexpr std::size_t kSegmentSize = sizeof(CpuLoadTable) + 1777;

/// Returns nullptr unless `segment_id` is that of a table of this user.
CpuLoadTable* try_attach_table(int segment_id) {
  shmid_ds status{};
  if (::shmctl(segment_id, IPC_STAT, &status) != 0 || status.shm_segsz != kSegmentSize ||
      status.shm_perm.cuid != ::geteuid()) {
    return nullptr;
  }
  void* address = ::shmat(segment_id, nullptr, 0);
  return reinterpret_cast<std::intptr_t>(address) == -1 ? nullptr
                                                        : static_cast<CpuLoadTable*>(address);
}

/// The file at `path` holds the id of a System V segment. Linux lets processes attach a segment
/// that is marked for removal, whereas a memory file would outlive cards that are killed.
CpuLoadTable* attach_or_create_table(const std::string& path) {
  const std::string operation = "cannot open cpu_load_file=" + path;
  const FileDescriptor file(check_system_call(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR),
      operation));
  check_system_call(::flock(file.get(), LOCK_EX), operation);
  int segment_id = -1;
  check_system_call(static_cast<int>(::read(file.get(), &segment_id, sizeof segment_id)),
                    operation);
  if (CpuLoadTable* table = try_attach_table(segment_id)) {
    return table;
  }
  segment_id = check_system_call(::shmget(IPC_PRIVATE, kSegmentSize, S_IRUSR | S_IWUSR),
                                 "shmget for cpu_load_file=" + path);
  CpuLoadTable* table = try_attach_table(segment_id);
  ::shmctl(segment_id, IPC_RMID, nullptr);
  check_system_call(table == nullptr ? -1 : 0, "shmat for cpu_load_file=" + path);
  check_system_call(static_cast<int>(::pwrite(file.get(), &segment_id, sizeof segment_id, 0)),
                    operation);
  return table;
}

}  // namespace

std::shared_ptr<CpuLoadTable> attach_cpu_load_table(const std::string& cpu_load_file) {
  return {attach_or_create_table(cpu_load_file), ::shmdt};
}

}  // namespace flowring
