// The words in braces that a list's texts may have.
#pragma once

#include <string>
#include <string_view>

namespace tine {

inline constexpr std::string_view kSeedPlaceholder = "{seed}";
inline constexpr std::string_view kNamePlaceholder = "{name}";

// Puts `value` for each `placeholder`. One that follows a $ is a variable of the shell's or of make's, and stays.
inline std::string FillIn(std::string text, std::string_view placeholder, std::string_view value) {
  for (std::size_t at = text.find(placeholder); at != std::string::npos; at = text.find(placeholder, at)) {
    const std::string_view filled = at > 0 && text[at - 1] == '$' ? placeholder : value;
    text.replace(at, placeholder.size(), filled);
    at += filled.size();
  }
  return text;
}

inline bool HasPlaceholder(const std::string& text, std::string_view placeholder) {
  return text.contains(placeholder) && FillIn(text, placeholder, "") != text;
}

}  // namespace tine
