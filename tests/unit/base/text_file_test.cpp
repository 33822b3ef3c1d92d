#include "base/text_file.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>

namespace {

std::function<void(int)> fsync_observer;

}  // namespace

/// Replaces the C library's function in this executable.
extern "C" int fsync(int fd) {
  if (fsync_observer) fsync_observer(fd);
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace flowring {
namespace {

TEST(TextFileTest, new_content_is_synced_before_it_replaces_the_old) {
  const std::string path = fmt::format("{}text_file_test_{}", testing::TempDir(), ::getpid());
  write_text_file(path, "old");
  std::string synced_text;
  std::string visible_text;
  fsync_observer = [&](int descriptor) {
    synced_text = read_text_file(fmt::format("/proc/self/fd/{}", descriptor));
    visible_text = read_text_file(path);
  };
  write_text_file(path, "new");
  fsync_observer = nullptr;
  EXPECT_EQ(synced_text, "new");
  EXPECT_EQ(visible_text, "old");
  EXPECT_EQ(read_text_file(path), "new");
  std::filesystem::remove(path);
}

TEST(TextFileTest, failed_write_leaves_no_temporary_file) {
  const std::filesystem::path directory =
      fmt::format("{}text_file_test_{}", testing::TempDir(), ::getpid());
  std::filesystem::create_directories(directory / "target");
  EXPECT_THROW(write_text_file(directory / "target", "text"), std::runtime_error);
  EXPECT_EQ(std::filesystem::remove_all(directory), 2U);
}

TEST(TextFileTest, sync_directory_syncs_the_directory_itself_or_throws) {
  std::filesystem::path synced_path;
  fsync_observer = [&](int descriptor) {
    synced_path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  };
  sync_directory(testing::TempDir());
  fsync_observer = nullptr;
  EXPECT_EQ(synced_path, std::filesystem::canonical(testing::TempDir()));
  EXPECT_THROW(sync_directory(synced_path / "no such directory"), std::runtime_error);
}

}  // namespace
}  // namespace flowring
