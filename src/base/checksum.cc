#include "base/checksum.h"

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"

namespace tine {

Checksum Checksum::Of(ByteView bytes) {
  Checksum checksum;
  std::copy_n(HashBytes(bytes).bytes.begin(), checksum.hash_.size(), checksum.hash_.begin());
  std::uint32_t sum = 0;
  std::uint32_t weighted_sum = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    sum += bytes[i];
    weighted_sum += static_cast<std::uint32_t>(i) * bytes[i];
  }
  checksum.sum_ = sum;
  checksum.weighted_sum_ = weighted_sum;
  return checksum;
}

Checksum Checksum::Read(ByteView stored) {
  Checksum checksum;
  CHECK(stored.size() >= sizeof checksum);
  std::memcpy(&checksum, stored.data(), sizeof checksum);
  return checksum;
}

Checksum::Finding Checksum::Correct(MutableByteView bytes) const {
  const Checksum found = Of(bytes);
  std::size_t differences = 0;
  for (std::size_t i = 0; i < sizeof found; ++i) differences += BytesOf(found)[i] != BytesOf(*this)[i];
  if (differences == 0) return Finding::kIntact;
  if (differences == 1) return Finding::kCorrected;  // The wrong byte is one of our own.

  const std::uint32_t error = found.sum_ - sum_;
  if (error == 0 || (error > UINT8_MAX && -error > UINT8_MAX)) return Finding::kDamaged;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    if (static_cast<std::uint32_t>(i) * error != found.weighted_sum_ - weighted_sum_) continue;
    bytes[i] -= error;
    if (Of(bytes) == *this) return Finding::kCorrected;
    bytes[i] += error;
  }
  return Finding::kDamaged;
}

}  // namespace tine
