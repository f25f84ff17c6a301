#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace tine {

// Sixteen bytes that find any damage to some others, and can undo it if only one byte is wrong, here or there. For
// stored bytes that no hash names. It is stored as it lies in memory.
class Checksum {
 public:
  enum class Finding : std::uint8_t { kIntact, kCorrected, kDamaged };

  static Checksum Of(ByteView bytes);
  // `stored` has at least sizeof(Checksum) bytes.
  static Checksum Read(ByteView stored);

  // `bytes` is changed only by kCorrected.
  Finding Correct(MutableByteView bytes) const;
  bool operator==(const Checksum&) const = default;

 private:
  std::array<std::uint8_t, 8> hash_{};
  // One wrong byte moves the first by its error, and the second by its error times its position.
  std::uint32_t sum_ = 0;
  std::uint32_t weighted_sum_ = 0;
};

}  // namespace tine
