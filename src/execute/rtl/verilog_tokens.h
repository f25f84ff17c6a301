#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace tine {

struct VerilogToken {
  enum class Kind : std::uint8_t { kName, kMacro, kNumber, kSign };
  Kind kind = Kind::kSign;
  std::string_view text;
  std::uint32_t line = 0;
  std::size_t partner = 0;  // Of a bracket, the index of the one that matches it. Otherwise its own.
};

// Without comments, definitions of macros, and directives but `include. Nothing is expanded, and both sides of an
// `ifdef are there. The first and the last few are ";", so that one can look a little either way from any other.
std::vector<VerilogToken> TokensOfVerilog(std::string_view source);
inline constexpr std::size_t kTokensOfPadding = 4;

bool IsNameCharacter(char character);
// If it is all one decimal number.
std::optional<std::int64_t> DecimalOf(std::string_view text);

}  // namespace tine
