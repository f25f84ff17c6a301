#include "toolchain/kernel/process/icarus_design.h"

#include <algorithm>
#include <array>

#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kBytesAtOnce = 1 << 20;
constexpr std::uint64_t kMostBytesOfLine = 4096;

// For each line that has `start`, with what follows that.
bool AnyAfter(std::string_view text, std::string_view start, const auto& holds) {
  for (std::size_t at = text.find(start); at < kBytesAtOnce; at = text.find(start, at + 1)) {
    const std::string_view rest = text.substr(at + start.size());
    if (holds(rest.substr(0, rest.find('\n')))) return true;
  }
  return false;
}

bool IsUsersModule(std::string_view rest) {
  constexpr std::array<std::string_view, 6> kOwn = {"system",     "vhdl_sys", "vhdl_textio",
                                                    "v2005_math", "va_math",  "v2009"};
  const std::string_view name = BaseName(rest.substr(0, rest.find('"')));
  return std::ranges::count(kOwn, name.substr(0, name.find('.'))) == 0;
}

}  // namespace

bool MayReadPlusarg(const Contents& design, std::string_view plusarg) {
  // As in: "$value$plusargs" 32, "seed=%d", v0x55_0 {0 0 0};
  const auto may_ask = [&](std::string_view rest) {
    const std::size_t comma = rest.find(", ");
    if (comma == std::string_view::npos || !rest.substr(comma).starts_with(", \"")) return true;
    rest.remove_prefix(comma + 3);
    return plusarg.substr(1).starts_with(rest.substr(0, rest.find_first_of("%\"\\")));
  };
  for (std::uint64_t offset = 0; offset < design.size(); offset += kBytesAtOnce) {
    const std::string text = design.Read(offset, kBytesAtOnce + kMostBytesOfLine);
    if (AnyAfter(text, "$plusargs\"", may_ask) || AnyAfter(text, ":vpi_module \"", IsUsersModule)) return true;
  }
  return false;
}

}  // namespace tine::kernel
