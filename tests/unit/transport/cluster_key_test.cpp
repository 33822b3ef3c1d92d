#include "transport/key_file.h"

#include <gmock/gmock.h>
#include <openssl/hmac.h>

#include <fstream>

namespace flowring {
namespace {

using std::filesystem::perms;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ClusterKeyTest : public testing::Test {
 protected:
  void SetUp() override { save_key_ring({key}, path); }
  void TearDown() override { std::filesystem::remove(path); }

  void expect_load_error(const std::string& text) {
    EXPECT_THAT([&] { load_identity_key(path); },
                ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }

  ClusterKey key = generate_cluster_key();
  std::filesystem::path path = testing::TempDir() + std::to_string(generate_node_id()) + ".key";
};

TEST_F(ClusterKeyTest, saved_key_is_private_and_never_overwritten) {
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THROW(save_key_ring({generate_cluster_key()}, path), std::system_error);
  EXPECT_EQ(load_identity_key(path), key);
}

TEST_F(ClusterKeyTest, accepts_byte_order_mark_crlf_and_upper_case) {
  std::ofstream(path) << "\xEF\xBB\xBF"
                      << "Ab" << std::string(62, '0') << "\r\n";
  EXPECT_EQ(load_identity_key(path), ClusterKey{{0xAB}});
}

TEST_F(ClusterKeyTest, errors_name_the_cause) {
  for (const std::string& text : {std::string(), std::string(62, '0'), std::string(64, 'g')}) {
    std::ofstream(path) << text;
    expect_load_error("64 hexadecimal digits");
  }
  for (const perms permission : {perms::others_read, perms::group_read, perms::group_write}) {
    std::filesystem::permissions(path, perms::owner_read | permission);
    expect_load_error("chmod 600");
  }
  std::filesystem::remove(path);
  expect_load_error("No such file");
}

TEST_F(ClusterKeyTest, derived_keys_match_the_hmac_of_openssl) {
  for (std::vector<std::uint8_t> input{'x', 0}; input.size() < 200; input.push_back(input.size())) {
    std::array<std::uint8_t, EVP_MAX_MD_SIZE> expected{};
    HMAC(EVP_sha256(), key.bytes.data(), sizeof(key.bytes), input.data(), input.size(),
         expected.data(), nullptr);
    EXPECT_THAT(derive_key(key, "x", std::as_bytes(std::span(input)).subspan(2)),
                testing::ElementsAreArray(expected.data(), sizeof(DerivedKey)));
  }
}

TEST_F(ClusterKeyTest, derived_keys_depend_on_every_input) {
  EXPECT_NE(derive_key(key, "first"), derive_key(key, "second"));
  EXPECT_NE(derive_key(key, "first", to_bytes(1)), derive_key(key, "first", to_bytes(2)));
  EXPECT_NE(derive_hash_key(key), derive_hash_key(generate_cluster_key()));
  // Python: hmac.digest(bytes(32), b"admin token\0", "sha256")[:16].hex()
  EXPECT_EQ(derive_admin_token(ClusterKey{}), "33653134a1dd87654339297eca569550");
}

}  // namespace
}  // namespace flowring
