#pragma once

#include <array>
#include <cstring>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"

namespace tine {

// BLAKE3, 256 bits. All zeros stands for "nothing".
struct Hash {
  std::array<std::uint8_t, 32> bytes{};
  TINE_FIELDS(bytes)

  bool empty() const { return *this == Hash(); }
  std::string Hex() const;
  static std::optional<Hash> FromHex(std::string_view hex);
  auto operator<=>(const Hash&) const = default;
};

Hash HashBytes(ByteView bytes);

// The hash of the values' fixed fields, on which all releases agree. `purpose` keeps hashes of different things apart.
Hash HashValues(std::string_view purpose, const auto&... values) {
  return HashBytes(EncodeFixed(AsBytes(purpose), values...));
}

// The same, unless an added field is set. For a checksum, which must cover all that is stored or sent.
Hash HashWithAddedFields(std::string_view purpose, const auto&... values) {
  return HashBytes(Encode(AsBytes(purpose), values...));
}

}  // namespace tine

template <>
struct std::hash<tine::Hash> {
  std::size_t operator()(const tine::Hash& hash) const noexcept {
    std::size_t word = 0;
    std::memcpy(&word, hash.bytes.data(), sizeof word);
    return word;
  }
};
