#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace flowring {

/// A contiguous queue. It moves its elements to the start of its storage once half is consumed, so
/// unlike a ring buffer its cache footprint follows its current length, not its greatest.
template <typename Value>
class Fifo {
 public:
  bool is_empty() const { return values_.empty(); }
  std::size_t get_size() const { return values_.size() - head_index_; }
  /// Any other non-const method invalidates the result.
  std::span<Value> get_values() { return std::span(values_).subspan(head_index_); }

  void push_back(const Value& value) { values_.push_back(value); }

  void pop_front(std::size_t count) {
    head_index_ += count;
    if (2 * head_index_ >= values_.size()) {
      values_.erase(values_.begin(), values_.begin() + static_cast<std::ptrdiff_t>(head_index_));
      head_index_ = 0;
    }
  }

  void pop_back(std::size_t count) {
    values_.erase(values_.end() - static_cast<std::ptrdiff_t>(count), values_.end());
    pop_front(0);
  }

 private:
  std::vector<Value> values_;
  std::size_t head_index_ = 0;
};

}  // namespace flowring
