#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tine::kernel {

// `value`, with zeros before it if it has fewer than `digits`.
std::string InBase(std::uint64_t value, unsigned base, std::size_t digits = 1);
inline std::string Hex(std::uint64_t value, std::size_t digits = 1) { return InBase(value, 16, digits); }
std::optional<int> ParseDecimal(std::string_view text);

inline void AppendPart(std::string& to, std::string_view part) { to += part; }
inline void AppendPart(std::string& to, std::integral auto number) {
  const auto bits = static_cast<std::uint64_t>(number);
  to += number < 0 ? "-" + InBase(-bits, 10) : InBase(bits, 10);
}

// Joins strings, and integers in decimal.
std::string Text(const auto&... parts) {
  std::string text;
  (AppendPart(text, parts), ...);
  return text;
}

template <class T>
std::string_view BytesOf(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

inline std::string_view BaseName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace tine::kernel
