#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <optional>

namespace flowring {

/// Below these values of Arena::get_resident_headroom(), work that allocates waits, so that the
/// polling thread does not wait for page faults.
inline constexpr double kMinHeadroomForResizing = 0.75;
inline constexpr double kMinHeadroomForBackfill = 0.5;
inline constexpr double kMinHeadroomForCreation = 0.25;

/// How little room an Arena has within its size limit.
enum class MemoryPressure : std::uint8_t {
  kNone,
  kHigh,      ///< Its owner must shrink and move blocks before other work.
  kCritical,  ///< Work that allocates must also wait.
};

/// A good-fit allocator over one huge-page mapping, shared by all tables of a card. Background
/// threads fault in the pages beyond the highest allocation, because the first touch of a huge
/// page takes up to 8 ms in a virtual machine. What does not fit in the mapping comes from the
/// heap, since a repair can give a card any multiple of its record limit. Not thread-safe.
class Arena final : public std::pmr::memory_resource {
 public:
  /// Reserves `size` bytes of address space, which becomes resident as allocations approach it.
  /// Without `has_threads`, no headroom ever becomes resident.
  explicit Arena(std::size_t size, bool has_threads = true);
  ~Arena() override;

  /// Returns the resident fraction of the headroom beyond the highest allocation. It falls below 1
  /// while allocation outpaces the background threads, and below 0 once it has overtaken them.
  double get_resident_headroom() const {
    return is_headroom_resident_ ? 1 : read_resident_headroom();
  }
  /// Later growth also faults in `fraction` of the allocated size, beyond the headroom. After
  /// `fraction` is lowered, that memory can be allocated without any page fault.
  void set_reserve_fraction(double fraction) { reserve_fraction_ = fraction; }
  /// Returns the end offset of the highest allocation so far.
  std::size_t get_used_size() const;
  /// Returns the used size without the gaps.
  std::size_t get_allocated_size() const;

  /// Sets the used size that the owner stays within, by reacting to get_pressure(). Only the
  /// headroom is faulted in beyond it. An allocation never fails.
  void set_size_limit(std::size_t size);
  MemoryPressure get_pressure() const { return pressure_; }

  // Compaction. Shrinking tables leave gaps that are too small for growing ones.
  struct TaggedBlock {
    std::byte* address;
    std::uint32_t tag;
  };
  /// Declares that the owner of `block`, which `tag` names, can move it.
  void set_tag(const void* block, std::size_t size, std::uint32_t tag);
  /// Returns true if much memory is in gaps, and none is large enough for many tables.
  bool needs_compaction() const;
  /// Returns the first block with a tag that follows a gap from `address` on, which may be nullptr.
  std::optional<TaggedBlock> find_block_after_gap(const void* address) const;
  /// Moves such a block to the start of its gap, which joins the next one. Returns the new address.
  std::byte* move_into_gap(std::byte* block, std::size_t size);

 private:
  struct Implementation;

  double read_resident_headroom() const;
  void update_pressure();
  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* pointer, std::size_t size, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::unique_ptr<Implementation> implementation_;
  double reserve_fraction_ = 0;
  std::size_t size_limit_ = SIZE_MAX;
  MemoryPressure pressure_ = MemoryPressure::kNone;
  /// True until an allocation requests more pages, and again once they are resident.
  mutable bool is_headroom_resident_ = true;
};

}  // namespace flowring
