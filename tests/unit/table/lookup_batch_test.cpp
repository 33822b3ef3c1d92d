#include "table/lookup_batch.h"

#include <cstring>
#include <deque>
#include <random>
#include <vector>

#include <gtest/gtest.h>

#include "table/record_table.h"

namespace flowring {
namespace {

using namespace request_format;

constexpr std::uint32_t kTestPartitionCount = 4;
constexpr std::uint32_t kNowMs = 50;
constexpr SteadyFilter kFilter{kNowMs, 100, {1, 2}};

/// Random tables and requests. Two scenarios of one seed are equal.
struct Scenario {
  explicit Scenario(std::uint64_t seed) : random(seed) {
    while (deadlines.size() < 100) {
      deadlines.emplace_back(Duration(draw_number(8) != 0 ? 1 : 0));
    }
    for (std::uint32_t index = 0; index < 2 * kTestPartitionCount; ++index) {
      tables.emplace_back(context, index % 2 != 0);
    }
    std::vector<StoredRequest<Ipv6Address>> flows(1 + draw_number(1U << draw_number(11)));
    for (auto& flow : flows) {
      // Some ids differ only in their second word, and so form a long probe sequence.
      flow.id = {{draw_number(8) == 0 ? flows[0].id.words[0] : random(), random()}};
      flow.format = draw_number(2) * kIpv6;
      flow.remainder.low_address[0] = random();
      if (draw_number(4) != 0) {
        RecordTable& table = tables[find_table_index(flow)];
        table.insert_entry(table.get_view().find_slot(flow.id), flow.id, &flow.remainder,
                           draw_value());
      }
    }
    for (const RecordTable& table : tables) {
      for (std::uint16_t& tag : views.emplace_back(table.get_view()).tags) {
        tag = draw_number(deadlines.size());
      }
    }
    requests.resize(1 + draw_number(kMaxLookupCount >> draw_number(11)));
    for (auto& request : requests) {
      request = flows[draw_number(flows.size())];
      request.sequence = draw_number(3) == 0 ? 0 : draw_sequence();
      request.format |= (request.sequence != 0 ? kHasSequence : 0) | draw_number(2) * kReversed |
                        (draw_number(8) == 0 ? kFull : 0);
      request.flags = (request.format & kFull) != 0 ? random() : request.format & kReversed;
    }
  }

  std::uint32_t draw_number(std::size_t limit) { return random() % limit; }
  std::uint32_t draw_sequence() { return draw_number(8) == 0 ? random() : draw_number(4); }
  RecordValue draw_value() {
    const auto flags = static_cast<std::uint8_t>(
        draw_number(4) == 0 ? random() : RecordValue::kSteadyFlag | draw_number(16));
    return RecordValue{{draw_sequence(), draw_sequence()},
                       kNowMs - draw_number(110),
                       draw_number(8) == 0 ? RecordState::kTombstone : RecordState::kEstablished,
                       0,
                       static_cast<std::uint8_t>(random()),
                       flags,
                       static_cast<std::uint8_t>(draw_number(2) == 0 ? draw_number(4) : 1)};
  }
  static std::uint32_t find_table_index(const ShortRequest& request) {
    return get_table_index(get_partition(request.id.get_hash(), kTestPartitionCount),
                           (request.format & kIpv6) != 0);
  }

  std::mt19937_64 random;
  Expansion expansion{draw_number(4) == 0, draw_number(4) == 0};
  TableContext context{nullptr, HashKey{7}, 200};
  std::deque<RecordTable> tables;
  std::vector<TableView> views;
  std::vector<TimePoint> deadlines;
  std::vector<StoredRequest<Ipv6Address>> requests;
};

/// Changes the record so that the order of its requests matters.
bool visit_record(RecordValue& value, std::uint32_t tag) {
  value.shared_flags = 31 * value.shared_flags + tag + value.max_ack[0];
  value.local_flags = tag % 4 != 0 ? RecordValue::kSteadyFlag : 0;
  return tag % 3 == 0;
}

/// Runs the requests one at a time. Returns the indexes of the unanswered ones.
std::vector<std::uint32_t> run_model(Scenario& scenario) {
  std::vector<std::uint32_t> unanswered_tags;
  for (std::uint32_t tag = 0; tag < scenario.requests.size(); ++tag) {
    const ShortRequest& request = scenario.requests[tag];
    const TableView& view = scenario.views[Scenario::find_table_index(request)];
    Slot& slot = view.find_slot(request.id);
    const bool is_reversed = (request.format & kReversed) != 0;
    if ((request.format & kFull) == 0 &&
        TagDeadlines{scenario.deadlines, {}}.is_authorized(view.tags) &&
        is_steady_sequence(slot.value, is_reversed, request.sequence) &&
        kFilter.matches_record<false>(slot.value, false, 0)) {
      update_steady_record(slot.value, is_reversed, request.sequence, kNowMs);
    } else if (slot.is_empty() || !visit_record(slot.value, tag)) {
      unanswered_tags.push_back(tag);
    }
  }
  return unanswered_tags;
}

void check_lookup(const Scenario& scenario, const Lookup& lookup) {
  const auto& request = scenario.requests[lookup.tag];
  const TableView& view = scenario.views[Scenario::find_table_index(request)];
  EXPECT_EQ(*lookup.id, request.id);
  EXPECT_EQ(lookup.slot, &view.find_slot(request.id));
  EXPECT_EQ(lookup.sequence, request.sequence);
  EXPECT_EQ(lookup.flags, request.flags);
  EXPECT_EQ(lookup.is_authorized, (TagDeadlines{scenario.deadlines, {}}.is_authorized(view.tags)));
  const bool has_remainder = (request.format & kIpv6) != 0 &&
                             ((request.format & kFull) != 0 ||
                              (request.sequence != 0 ? scenario.expansion.with_sequence
                                                     : scenario.expansion.without_sequence));
  const KeyRemainder* remainder = lookup.find_remainder();
  EXPECT_EQ(
      remainder != nullptr && std::memcmp(remainder, &request.remainder, sizeof *remainder) == 0,
      has_remainder);
}

void compare_with_model(const ProbeKernels& kernels) {
  LookupBatch batch(kernels);
  for (std::uint64_t seed = 0; seed < 3000 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Scenario actual(seed);
    std::deque<std::vector<std::byte>> messages;
    for (std::uint32_t tag = 0; tag < actual.requests.size();) {
      std::vector<const ShortRequest*> requests(std::min<std::size_t>(
          actual.draw_number(2U << actual.draw_number(8)), actual.requests.size() - tag));
      for (const ShortRequest*& request : requests) {
        request = &actual.requests[tag++];
      }
      auto& bytes = messages.emplace_back(requests.size() * kMaxRequestSize + 16);
      write_request_columns(requests, actual.expansion, bytes.data());
      ByteReader reader(bytes);
      batch.add_requests(read_request_columns(reader, requests.size()).value(), actual.views,
                         tag - requests.size());
    }
    batch.run_lookups({actual.views, {actual.deadlines, {}}, kFilter}, [](const Lookup& lookup) {
      return visit_record(lookup.slot->value, lookup.tag);
    });
    std::vector<std::uint32_t> unanswered_tags;
    for (const Lookup& lookup : batch.get_lookups()) {
      unanswered_tags.push_back(lookup.tag);
      check_lookup(actual, lookup);
    }
    batch.clear();

    Scenario expected(seed);
    EXPECT_EQ(unanswered_tags, run_model(expected));
    for (std::size_t index = 0; index < expected.tables.size(); ++index) {
      EXPECT_TRUE(std::ranges::equal(std::as_bytes(actual.tables[index].get_slots()),
                                     std::as_bytes(expected.tables[index].get_slots())));
    }
  }
}

TEST(LookupBatchTest, valid_lease_of_any_peer_lifts_no_restriction) {
  for (const ProbeKernels* kernels : {&kPortableProbeKernels, &select_probe_kernels()}) {
    for (const std::uint16_t tag : {1, 99}) {
      Scenario scenario(1);
      std::ranges::fill(scenario.deadlines, TimePoint::max());
      for (TableView& view : scenario.views) {
        std::ranges::fill(view.tags, tag);
      }
      // A small batch always takes the portable kernels.
      const std::vector<const ShortRequest*> requests(64, scenario.requests.data());
      std::vector<std::byte> bytes(requests.size() * kMaxRequestSize + 16);
      write_request_columns(requests, scenario.expansion, bytes.data());
      ByteReader reader(bytes);
      const RequestColumns columns = read_request_columns(reader, requests.size()).value();
      LookupBatch batch(*kernels);
      batch.add_requests(columns, scenario.views, 0);
      batch.restrict_authorization(columns.ids, [](const FlowId& /*id*/) { return false; });
      batch.run_lookups({scenario.views, {scenario.deadlines, {}}, kFilter},
                        [](const Lookup& /*lookup*/) { return false; });
      ASSERT_EQ(batch.get_lookups().size(), requests.size());
      EXPECT_FALSE(batch.get_lookups()[0].is_authorized) << "tag=" << tag;
    }
  }
}

TEST(LookupBatchTest, portable_kernels_equal_single_lookups) {
  compare_with_model(kPortableProbeKernels);
}

TEST(LookupBatchTest, avx512_kernels_equal_single_lookups) {
  if (&select_probe_kernels() == &kPortableProbeKernels) {
    GTEST_SKIP() << "the CPU lacks AVX-512";
  }
  compare_with_model(select_probe_kernels());
}

}  // namespace
}  // namespace flowring
