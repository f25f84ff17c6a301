#include "base/quoted.h"

#include <fmt/core.h>

namespace tine {

std::string Quoted(std::string_view text) {
  std::string quoted = "\"";
  for (const char& letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    const std::string alone =
        code < 0x80 ? fmt::format("{:?}", std::string_view(&letter, 1)) : fmt::format("\"\\x{:02x}\"", code);
    quoted.append(alone, 1, alone.size() - 2);
  }
  return quoted + '"';
}

}  // namespace tine
