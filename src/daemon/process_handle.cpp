#include "daemon/process_handle.h"

#include <fstream>

#include "base/process_status.h"

namespace flowring {

ProcessStatus read_process_status(pid_t pid) {
  // Indexes among the fields of proc_pid_stat(5) that follow the command name.
  constexpr std::size_t kThreadCountIndex = 17;
  constexpr std::size_t kStartTimeIndex = 19;
  const std::vector<std::string> fields = read_process_fields(pid);
  if (fields.size() <= kStartTimeIndex) return {};
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return {boot_id + "/" + fields[kStartTimeIndex],
          fields[0] == "Z" && fields[kThreadCountIndex] == "1"};
}

ProcessHandle read_pid_file(const std::filesystem::path& pid_path) {
  ProcessHandle process;
  if (!(std::ifstream(pid_path) >> process.pid >> process.start_stamp)) return {};
  return process;
}

bool is_running(const ProcessHandle& process) {
  const ProcessStatus status = read_process_status(process.pid);
  return !status.has_exited && status.start_stamp == process.start_stamp;
}

}  // namespace flowring
