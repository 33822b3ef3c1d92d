#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace flowring {

/// A fixed number of optional values, each at an address that follows from its index. Unlike a
/// vector of std::optional, it never touches the memory of absent values, which thus needs no
/// pages.
template <typename Value>
class SparseArray {
 public:
  SparseArray() = default;
  SparseArray(const SparseArray&) = delete;
  SparseArray& operator=(const SparseArray&) = delete;
  ~SparseArray() { erase_all(); }

  /// Erases all values.
  void reset_size(std::size_t size) {
    erase_all();
    cells_ = std::make_unique_for_overwrite<Cell[]>(size);
    is_present_.assign(size, false);
  }
  std::size_t get_size() const { return is_present_.size(); }

  /// Returns nullptr if the value is absent.
  Value* find_value(std::size_t index) const {
    return is_present_[index] ? std::launder(get_address(index)) : nullptr;
  }
  /// For prefetching: the value may be absent.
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

  std::unique_ptr<Cell[]> cells_;
  std::vector<bool> is_present_;
};

}  // namespace flowring
