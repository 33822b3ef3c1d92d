#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <memory_resource>
#include <utility>
#include <vector>

namespace flowring {

/// A fixed number of optional values, each at an address that follows from its index. Unlike a
/// vector of std::optional, it never touches the memory of absent values, which thus needs no
/// pages.
template <typename Value>
class SparseArray {
 public:
  /// `memory` must outlive the array.
  explicit SparseArray(std::pmr::memory_resource& memory = *std::pmr::new_delete_resource())
      : memory_(&memory) {}
  SparseArray(const SparseArray&) = delete;
  SparseArray& operator=(const SparseArray&) = delete;
  ~SparseArray() { reset_size(0); }

  /// Erases all values.
  void reset_size(std::size_t size) {
    erase_all();
    if (cells_ != nullptr) {
      memory_.deallocate(cells_, get_size());
    }
    cells_ = size != 0 ? memory_.allocate(size) : nullptr;
    is_present_.assign(size, false);
  }
  std::size_t get_size() const { return is_present_.size(); }

  /// Returns nullptr if the value is absent.
  Value* find_value(std::size_t index) const {
    return is_present_[index] ? std::launder(get_address(index)) : nullptr;
  }
  /// The value may be absent.
  Value* get_address(std::size_t index) const { return reinterpret_cast<Value*>(&cells_[index]); }

  /// The value must be absent.
  template <typename... Arguments>
  Value& emplace_value(std::size_t index, Arguments&&... arguments) {
    Value& value = *std::construct_at(get_address(index), std::forward<Arguments>(arguments)...);
    is_present_[index] = true;
    return value;
  }

  void erase_value(std::size_t index) {
    if (Value* value = find_value(index)) {
      std::destroy_at(value);
      is_present_[index] = false;
    }
  }

 private:
  struct alignas(Value) Cell {
    std::array<std::byte, sizeof(Value)> bytes;
  };

  void erase_all() {
    for (std::size_t index = 0; index < get_size(); ++index) {
      erase_value(index);
    }
  }

  std::pmr::polymorphic_allocator<Cell> memory_;
  Cell* cells_ = nullptr;
  std::vector<bool> is_present_;
};

}  // namespace flowring
