#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

namespace flowring {

/// A contiguous queue. It moves its values back to the start of its storage once most of that is
/// consumed, so unlike a ring buffer its cache footprint follows its current length, not its
/// greatest. A moved-from queue may only be assigned to or destroyed.
template <typename Value>
class Fifo {
  static_assert(std::is_trivially_copyable_v<Value>);

 public:
  bool is_empty() const { return head_ == tail_; }
  std::size_t get_size() const { return tail_ - head_; }
  /// Returns true if appending one value moves no other.
  bool has_spare_capacity() const { return static_cast<std::size_t>(end_ - tail_) >= 1; }
  /// Any other non-const method invalidates the result.
  std::span<Value> get_values() { return {head_, tail_}; }
  std::span<const Value> get_values() const { return {head_, tail_}; }

  /// `value` must not be an element of this queue.
  [[gnu::always_inline]] void push_back(const Value& value) {
    if (tail_ == end_) [[unlikely]] {
      grow_storage(1);
    }
    *tail_++ = value;
  }

  /// Appends `count` uninitialized values and returns the first.
  Value* extend_back(std::size_t count) {
    if (static_cast<std::size_t>(end_ - tail_) < count) [[unlikely]] {
      grow_storage(count);
    }
    tail_ += count;
    return tail_ - count;
  }

  void pop_front(std::size_t count) {
    head_ += count;
    if (is_empty()) {
      clear();
    } else if (static_cast<std::size_t>(head_ - storage_.get()) >
               2 * get_size() + kMinMoveDistance) {
      tail_ = std::copy(head_, tail_, storage_.get());
      head_ = storage_.get();
    }
  }

  void pop_back(std::size_t count) { tail_ -= count; }

  /// Removes the values from `end` on.
  void truncate_at(Value* end) { tail_ = end; }
  void clear() { head_ = tail_ = storage_.get(); }

  /// Calls `predicate` once for each value, in order.
  template <typename Predicate>
  void erase_if(const Predicate& predicate) {
    tail_ = std::remove_if(head_, tail_, predicate);
  }

 private:
  /// Keeps the branch in pop_front() predictable when few values are popped at a time.
  static constexpr std::size_t kMinMoveDistance = 512 / sizeof(Value);

  [[gnu::noinline]] void grow_storage(std::size_t added_count) {
    const std::size_t capacity = 2 * (tail_ - storage_.get() + added_count);
    auto storage = std::make_unique_for_overwrite<Value[]>(capacity);
    tail_ = std::copy(head_, tail_, storage.get());
    head_ = storage.get();
    end_ = head_ + capacity;
    storage_ = std::move(storage);
  }

  Value* tail_ = nullptr;
  Value* end_ = nullptr;
  Value* head_ = nullptr;
  std::unique_ptr<Value[]> storage_;
};

}  // namespace flowring
