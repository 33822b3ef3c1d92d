#include "export/file_output.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "unit/export/test_records.h"

namespace flowring {
namespace {

class FileOutputTest : public testing::Test {
 protected:
  FileOutputTest() { std::filesystem::create_directory(directory_); }
  ~FileOutputTest() override { std::filesystem::remove_all(directory_); }

  static std::string read_file(const std::filesystem::path& path) {
    std::ifstream file(path);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  /// Returns the file after a run that finds `text` in it and writes one record.
  std::string append_to_text(const std::string& text) {
    std::ofstream(path_) << text;
    FileOutput(path_, hasher_).write_records(to_bytes(kEndRecord));
    return read_file(path_);
  }

  const std::filesystem::path directory_ = fmt::format("{}export-{}", testing::TempDir(), getpid());
  const std::filesystem::path path_ = directory_ / "flows.json";
  const FlowHasher hasher_{HashKey{}};
};

TEST_F(FileOutputTest, removes_only_a_partial_line_of_its_own) {
  const std::string line = append_to_text("");
  EXPECT_EQ(append_to_text(line), line + line);
  EXPECT_EQ(append_to_text(line + line.substr(0, 3)), line + line);
  EXPECT_EQ(append_to_text(line.substr(0, line.size() - 1)), line);
  EXPECT_EQ(append_to_text("notes"), "notes\n" + line);
}

TEST_F(FileOutputTest, follows_a_rotation) {
  FileOutput output(path_, hasher_);
  output.write_records(to_bytes(kEndRecord));
  std::filesystem::rename(path_, directory_ / "old.json");
  output.write_records(to_bytes(kEndRecord));
  EXPECT_EQ(read_file(path_), read_file(directory_ / "old.json"));
}

TEST_F(FileOutputTest, refuses_a_second_writer_and_reports_a_full_disk) {
  const FileOutput output(path_, hasher_);
  EXPECT_THROW(FileOutput(path_, hasher_), std::runtime_error);
  EXPECT_THROW(FileOutput("/dev/full", hasher_).write_records(to_bytes(kEndRecord)),
               std::runtime_error);
}

}  // namespace
}  // namespace flowring
