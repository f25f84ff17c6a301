#include "toolchain/kernel/core/text.h"

namespace tine::kernel {

std::string InBase(std::uint64_t value, unsigned base, std::size_t digits) {
  std::string text;
  for (; value != 0 || text.size() < digits; value /= base) text.insert(text.begin(), "0123456789abcdef"[value % base]);
  return text;
}

std::optional<int> ParseDecimal(std::string_view text) {
  if (text.empty() || text.size() > 9 || (text[0] == '0' && text.size() > 1)) return std::nullopt;
  int value = 0;
  for (const char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    value = value * 10 + (digit - '0');
  }
  return value;
}

}  // namespace tine::kernel
