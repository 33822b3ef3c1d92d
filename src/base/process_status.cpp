#include "base/process_status.h"

#include <fstream>
#include <iterator>
#include <sstream>

#include <fmt/core.h>

namespace flowring {

std::vector<std::string> read_process_fields(int pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  std::istringstream input(line.substr(line.rfind(')') + 1));
  return {std::istream_iterator<std::string>(input), {}};
}

}  // namespace flowring
