#include "base/hash.h"

#include <blake3.h>
#include <fmt/format.h>

#include <charconv>

namespace tine {

std::string Hash::Hex() const { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::optional<Hash> Hash::FromHex(std::string_view hex) {
  Hash hash;
  if (hex.size() != 2 * hash.bytes.size()) return std::nullopt;
  const char* digits = hex.begin();
  for (std::uint8_t& byte : hash.bytes) {
    if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
    digits += 2;
  }
  return hash;
}

Hash HashBytes(ByteView bytes) {
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Hash hash;
  blake3_hasher_finalize(&hasher, hash.bytes.data(), hash.bytes.size());
  return hash;
}

}  // namespace tine
