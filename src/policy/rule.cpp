#include "policy/rule.h"

#include "policy/set_index.h"

namespace flowring::policy {

bool SetTest::operator==(const SetTest& other) const {
  return field == other.field && is_negated == other.is_negated &&
         std::ranges::equal(sets, other.sets, {}, &SetIndex::get_set, &SetIndex::get_set);
}

void Condition::intersect_with(const Condition& other) {
  for (std::size_t field = 0; field < kFieldCount; ++field) {
    fields[field].intersect_with(other.fields[field]);
  }
  set_tests.insert(set_tests.end(), other.set_tests.begin(), other.set_tests.end());
}

std::size_t Condition::count_values() const {
  std::size_t value_count = set_tests.size();
  for (const IntervalSet& values : fields) {
    value_count += values.is_universal() ? 0 : values.get_intervals().size();
  }
  return value_count;
}

}  // namespace flowring::policy
