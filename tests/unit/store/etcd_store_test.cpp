#include <gmock/gmock.h>

#include <httplib.h>

#include <thread>

#include "store/etcd_client.h"
#include "store/etcd_messages.h"
#include "store_fixtures.h"

namespace flowring::store_testing {
namespace {

using namespace store_internal;
using std::chrono::milliseconds;
using testing::HasSubstr;
using testing::ThrowsMessage;

TransactionResult run_operation(const EtcdConfig& config, const Json& operation) {
  const std::string request = make_transaction({}, {operation}).dump();
  return parse_transaction_result(EtcdClient(config).post_request("/v3/kv/txn", request).body);
}

void expect_commit(MetadataStore& store, LogIndex index) {
  const AppendResult result = store.append_entry(index, "entry");
  EXPECT_EQ(result.outcome, AppendOutcome::kCommitted) << result.error_message;
}

TEST(EtcdStoreTest, RefusesANewerFormat) {
  const EtcdCluster cluster(1);
  run_operation(cluster.get_config(), make_put("/flowring/format", "99"));
  EXPECT_THAT([&] { open_etcd_store(cluster.get_config()); },
              ThrowsMessage<StoreFormatError>(HasSubstr("format version 99")));
}

TEST(EtcdStoreTest, SnapshotDeletesObsoleteAndUnpublishedChunks) {
  const EtcdCluster cluster(1);
  const auto store = open_etcd_store(cluster.get_config());
  const std::string bytes = make_bytes(100000);
  store->append_entry(1, bytes);
  store->append_entry(1, bytes);
  store->save_snapshot(1, bytes);
  store->append_entry(2, bytes);
  store->save_snapshot(2, "small");
  std::vector<std::string> keys;
  for (const KeyValue& key_value :
       run_operation(cluster.get_config(), make_range_get("/", "0", 100)).key_values) {
    keys.push_back(key_value.key);
  }
  EXPECT_THAT(keys, testing::ElementsAre("/flowring/format", "/flowring/last-index",
                                         "/flowring/snapshot", "/flowring/snapshot-index"));
}

TEST(EtcdStoreTest, snapshot_compacts_the_history_of_other_keys_only_on_request) {
  const EtcdCluster cluster(1);
  EtcdConfig config = cluster.get_config();
  Json historical_get = make_get("/other");
  historical_get["request_range"]["revision"] =
      run_operation(config, make_put("/other", "old")).revision;
  run_operation(config, make_put("/other", "new"));
  open_etcd_store(config)->save_snapshot(1, "state");
  EXPECT_EQ(run_operation(config, historical_get).find_value("/other"), "old");

  config.compacts_history = true;
  open_etcd_store(config)->save_snapshot(2, "state");
  EXPECT_THAT([&] { run_operation(config, historical_get); },
              ThrowsMessage<StoreError>(HasSubstr("compacted")));
}

TEST(EtcdStoreTest, CommitsWhileAnyOneMemberIsKilledOrPaused) {
  EtcdCluster cluster(3, {"--heartbeat-interval=30", "--election-timeout=300"});
  const auto store = open_etcd_store(cluster.get_config());
  LogIndex index = 0;
  for (std::size_t member = 0; member < 3; ++member) {
    // Waits until the member serves, so that it has joined before it is killed.
    EtcdConfig member_config = cluster.get_config();
    member_config.endpoints = {member_config.endpoints[member]};
    open_etcd_store(member_config);

    cluster.signal_member(member, SIGSTOP);
    expect_commit(*store, ++index);
    cluster.kill_member(member);
    expect_commit(*open_etcd_store(cluster.get_config()), ++index);
    cluster.start_member(member);
  }
  EXPECT_EQ(store->read_log(1).entries.size(), index);
}

TEST(EtcdStoreTest, RepeatedRequestRecognizesItsOwnCommit) {
  const EtcdCluster cluster(3);
  EtcdConfig config = cluster.get_config();
  config.request_timeout = milliseconds(1);  // Most first attempts commit but time out.
  const auto store = open_etcd_store(config);
  for (LogIndex index = 1; index <= 20; ++index) {
    expect_commit(*store, index);
    EXPECT_TRUE(index % 10 != 0 || store->save_snapshot(index, "state"));
  }
}

TEST(EtcdStoreTest, LostQuorumIsAnUnknownOutcome) {
  EtcdCluster cluster(2);
  const auto waiting_store = open_etcd_store(cluster.get_config());
  EtcdConfig config = cluster.get_config();
  config.retry_timeout = milliseconds(2000);
  const auto store = open_etcd_store(config);
  expect_commit(*waiting_store, 1);

  cluster.kill_member(1);
  const AppendResult result = store->append_entry(2, "entry");
  EXPECT_EQ(result.outcome, AppendOutcome::kUnknown);
  EXPECT_THAT(result.error_message, HasSubstr(config.endpoints[0]));

  cluster.start_member(1);
  EXPECT_NE(waiting_store->append_entry(2, "entry").outcome, AppendOutcome::kUnknown);
  EXPECT_EQ(waiting_store->read_log(1).entries.size(), 2);
}

TEST(EtcdStoreTest, AuthenticatesBothSidesWithTls) {
  const TemporaryDirectory directory;
  const std::string certificate = directory.get_path("certificate.pem");
  const std::string key = directory.get_path("key.pem");
  const std::string command = fmt::format(
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test "
      "-addext subjectAltName=IP:127.0.0.1 -out '{}' -keyout '{}' 2>/dev/null",
      certificate, key);
  ASSERT_EQ(std::system(command.c_str()), 0);
  const EtcdCluster cluster(1,
                            {"--client-cert-auth", "--trusted-ca-file=" + certificate,
                             "--cert-file=" + certificate, "--key-file=" + key},
                            "https");
  EtcdConfig config = cluster.get_config();
  config.ca_file = config.certificate_file = certificate;
  config.key_file = key;
  expect_commit(*open_etcd_store(config), 1);

  config.retry_timeout = milliseconds(1);
  config.request_timeout = milliseconds(30000);
  EtcdConfig without_authority = config;
  without_authority.ca_file.clear();
  EXPECT_THAT([&] { open_etcd_store(without_authority); },
              ThrowsMessage<StoreError>(HasSubstr("certificate")));
  config.certificate_file = config.key_file = "";
  EXPECT_THROW(open_etcd_store(config), StoreError);
}

TEST(EtcdStoreTest, error_names_a_missing_gateway) {
  const EtcdCluster cluster(1, {"--enable-grpc-gateway=false"});
  EtcdConfig config = cluster.get_config();
  while (!httplib::Client(config.endpoints[0]).Get("/version")) {
    std::this_thread::sleep_for(milliseconds(10));
  }
  config.retry_timeout = milliseconds(1);
  config.request_timeout = milliseconds(30000);
  EXPECT_THAT([&] { open_etcd_store(config); },
              ThrowsMessage<StoreError>(HasSubstr("--enable-grpc-gateway=true")));
}

TEST(EtcdStoreTest, error_names_user_authentication) {
  const EtcdCluster cluster(1, {"--bcrypt-cost=4"});
  EtcdConfig config = cluster.get_config();
  config.request_timeout = milliseconds(30000);  // These requests must not be repeated.
  EtcdClient client(config);
  client.post_request("/v3/auth/user/add", R"({"name": "root", "password": "test"})");
  client.post_request("/v3/auth/user/grant", R"({"user": "root", "role": "root"})");
  client.post_request("/v3/auth/enable", "{}");
  EXPECT_THAT([&] { open_etcd_store(config); },
              ThrowsMessage<StoreError>(HasSubstr("requires user authentication")));
}

TEST(EtcdClientTest, accepts_a_response_that_is_slower_than_every_retry_interval) {
  httplib::Server server;
  server.Post("/", [](const httplib::Request& /*request*/, httplib::Response& response) {
    std::this_thread::sleep_for(milliseconds(1500));
    response.body = "committed";
  });
  const std::string url = fmt::format("http://127.0.0.1:{}", server.bind_to_any_port("127.0.0.1"));
  const std::jthread listener([&] { server.listen_after_bind(); });
  EXPECT_NO_THROW(EtcdClient({.endpoints = {url, url, url}}).post_request("/", "{}"));
  server.stop();
}

// Constructing an EtcdClient opens no connection.
TEST(EtcdClientTest, skips_a_learner_but_does_not_repeat_an_invalid_request) {
  httplib::Server server;
  std::string error = R"({"code":9,"message":"etcdserver: rpc not supported for learner"})";
  server.Post("/first/", [&](const httplib::Request& /*request*/, httplib::Response& response) {
    response.status = 400;
    response.body =
        std::exchange(error, R"({"code":3,"message":"etcdserver: key is not provided"})");
  });
  server.Post("/second/", [](const httplib::Request& /*request*/, httplib::Response& response) {
    response.body = "committed";
  });
  const std::string url = fmt::format("http://127.0.0.1:{}", server.bind_to_any_port("127.0.0.1"));
  const std::jthread listener([&] { server.listen_after_bind(); });
  const EtcdConfig config{.endpoints = {url + "/first", url + "/second"},
                          .request_timeout = milliseconds(30000),
                          .retry_timeout = milliseconds(30000)};
  EXPECT_NO_THROW(EtcdClient(config).post_request("/", "{}"));
  EXPECT_THROW(EtcdClient(config).post_request("/", "{}"), StoreError);
  server.stop();
}

TEST(EtcdClientTest, RejectsInvalidConfigurations) {
  const auto expect_rejection = [](const EtcdConfig& config, const std::string& message) {
    EXPECT_THAT([&] { const EtcdClient client(config); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  const std::vector<std::string> endpoints{"https://etcd.invalid"};
  expect_rejection({}, "must not be empty");
  expect_rejection({.endpoints = {"etcd.invalid:2379"}}, "must be an http:// or https:// URL");
  expect_rejection({.endpoints = {"http://127.etcd.invalid"}}, "must use https");
  expect_rejection({.endpoints = endpoints, .request_timeout = {}}, "request_timeout=0");
  expect_rejection({.endpoints = endpoints, .key_file = "key.pem"}, "must be set together");
  expect_rejection({.endpoints = endpoints, .ca_file = "absent.pem"}, "absent.pem is not readable");
  EXPECT_NO_THROW(EtcdClient({.endpoints = {"http://etcd.invalid"}, .allows_insecure_http = true}));
}

TEST(EtcdMessagesTest, MalformedResponseIsAStoreError) {
  for (const char* body :
       {"", "<html>", "{}", "[]", R"({"header":{"revision":"1"},"responses":[7]})",
        R"({"header":{"revision":"1"},"responses":[{"response_range":{"kvs":[{"key":"!"}]}}]})"}) {
    EXPECT_THROW(parse_transaction_result(body), StoreError) << body;
  }
}

}  // namespace
}  // namespace flowring::store_testing
