#include "inspect/confirmation_order.h"

#include <gmock/gmock.h>

#include <string>

namespace flowring {
namespace {

using testing::ElementsAre;

TEST(ConfirmationOrderTest, purge_waits_for_each_earlier_batch_that_overlaps_it) {
  const AddressPrefix address{4, {100, 64, 0, 7}, 32};
  const AddressPrefix pool{4, {100, 64}, 16};
  const AddressPrefix other_address{4, {100, 65, 0, 7}, 32};
  ConfirmationOrder order;
  std::vector<std::string> confirmed_names;
  const auto confirm_request = [&](auto batch_id, const AddressPrefix& prefix, const char* name) {
    order.confirm_request(batch_id, {prefix}, [&, name] { confirmed_names.emplace_back(name); });
  };
  const auto first_id = order.begin_batch({{4, {10}, 8}, address});
  const auto second_id = order.begin_batch({pool});
  const auto third_id = order.begin_batch({address, other_address});
  order.begin_batch({address, other_address});

  confirm_request(second_id, pool, "pool");
  confirm_request(third_id, address, "repetition");
  confirm_request(third_id, other_address, "unrelated");
  order.end_batch(third_id);
  EXPECT_THAT(confirmed_names, ElementsAre("unrelated"));
  order.end_batch(first_id);
  EXPECT_THAT(confirmed_names, ElementsAre("unrelated", "pool"));
  order.end_batch(second_id);
  EXPECT_THAT(confirmed_names, ElementsAre("unrelated", "pool", "repetition"));
}

}  // namespace
}  // namespace flowring
