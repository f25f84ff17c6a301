#include "net/base64.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/bytes.h"

namespace tine {

std::string ToBase64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<std::uint8_t*>(text.data()), AsBytes(bytes).data(), static_cast<int>(bytes.size()));
  return text;
}

std::string FromBase64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<std::uint8_t*>(bytes.data()), AsBytes(text).data(),
                                   static_cast<int>(text.size()));
  bytes.resize(std::max(size - text.ends_with("=") - text.ends_with("=="), 0));
  return bytes;
}

}  // namespace tine
