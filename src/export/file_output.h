#pragma once

#include <filesystem>

#include "export/json_encoder.h"
#include "export/record_output.h"
#include "transport/file_descriptor.h"

namespace flowring {

/// Appends JSON lines to a file, and creates it again after a rotation has renamed it.
class FileOutput final : public RecordOutput {
 public:
  /// `path` "-" is standard output. Throws std::runtime_error.
  FileOutput(std::filesystem::path path, const FlowHasher& hasher);

  void write_records(ByteSpan records) override;

 private:
  void open_file();
  void remove_partial_line();
  void write_text(std::string_view text);
  bool is_rotated() const;

  std::filesystem::path path_;
  JsonEncoder encoder_;
  FileDescriptor file_;
  bool is_regular_file_ = false;
};

}  // namespace flowring
