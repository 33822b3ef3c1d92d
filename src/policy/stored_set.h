#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

// A large set travels and is stored apart from its policy's text, as chunks that are named by their
// content. See journal/decisions/policy-large-sets.md.

namespace flowring {

inline constexpr std::size_t kMaxSetChunkBytes = std::size_t{32} << 10U;

/// A set with more chunks is searched in them, and a smaller one is compiled into the classifier.
inline constexpr std::size_t kMaxCompiledChunkCount = 4;

/// The start of the SHA-256 hash of a chunk's bytes.
using SetChunkId = std::array<std::uint8_t, 16>;

struct SetChunk {
  SetChunkId id{};
  /// One or more ascending, disjoint intervals: the first and the last value of each, as
  /// little-endian integers of 16 bytes for IPv6 and 4 otherwise. Null in the cluster's state.
  std::shared_ptr<const std::string> bytes = {};

  bool operator==(const SetChunk& other) const { return id == other.id; }
};

SetChunk make_set_chunk(std::string bytes);

struct StoredSet {
  /// The values are part of the log format. kDeadlines is no set of values: it says when those of
  /// the preceding set expire. See element_deadlines.h.
  enum class Type : std::uint8_t { kIpv4Address = 0, kIpv6Address = 1, kPort = 2, kDeadlines = 3 };

  Type type{};
  /// In the order of their values.
  std::vector<SetChunk> chunks = {};

  bool operator==(const StoredSet&) const = default;
};

/// A policy's text refers to element N as `$N`.
using StoredSets = std::vector<StoredSet>;

/// Returns whether `predicate` holds for every chunk of `sets`.
bool test_all_chunks(const StoredSets& sets, auto predicate) {
  return std::ranges::all_of(
      sets, [&](const StoredSet& set) { return std::ranges::all_of(set.chunks, predicate); });
}

}  // namespace flowring
