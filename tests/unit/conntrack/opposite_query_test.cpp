// Two hosts that ping each other have separate records, whatever their identifiers.

#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;

template <typename Address>
class OppositeQueryTest : public TrackerFixture<Address> {
 protected:
  OppositeQueryTest() {
    this->flow_.protocol = ip_protocol::kIcmpOf<Address>;
    this->flow_.source_port = this->flow_.destination_port =
        make_icmp_port(kIsIpv6<Address> ? 128 : 8, 0);
    this->load_stateful_policy("accept");
  }
};

using Addresses = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(OppositeQueryTest, Addresses);

TYPED_TEST(OppositeQueryTest, each_query_has_its_own_state_and_timer) {
  EXPECT_EQ(this->send_from_client(kIcmpRequest), "accept new");
  this->advance_time(20);
  EXPECT_EQ(this->send_from_server(kIcmpRequest), "accept new");
  EXPECT_EQ(this->send_from_client(mark_resent(kIcmpReply)), "accept established");
  EXPECT_EQ(this->send_from_server(kIcmpRequest), "accept established");
  this->advance_time(20);
  EXPECT_EQ(this->send_from_server(kIcmpReply), "drop unknown");
  EXPECT_EQ(this->send_from_client(kDeleteRecord), "drop unknown");
  EXPECT_EQ(this->send_from_server(kDeleteRecord), "accept established");
}

TYPED_TEST(OppositeQueryTest, error_is_related_only_to_the_query_that_it_quotes) {
  EXPECT_EQ(this->send_from_client(kIcmpRequest), "accept new");
  EXPECT_EQ(this->send_from_client(kRelatedLookup, 0), "accept established");
  EXPECT_EQ(this->send_from_server(kRelatedLookup, 1), "accept established");
  EXPECT_EQ(this->send_from_client(kRelatedLookup, 1), "drop unknown");
  EXPECT_EQ(this->send_from_server(kRelatedLookup, 0), "drop unknown");
}

}  // namespace
}  // namespace flowring
