#include "execute/judge/sketch.h"

#include <algorithm>
#include <cctype>
#include <vector>

#include "base/hash.h"

namespace tine {
namespace {

bool IsDigit(char letter) { return letter >= '0' && letter <= '9'; }

bool IsOfWord(char letter) { return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_'; }

bool IsNumber(std::string_view word, char before) {
  if (word.starts_with("0x")) word.remove_prefix(2);
  if (before == '\'' && word.starts_with('h')) word.remove_prefix(1);
  return word.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

}  // namespace

std::string SketchOf(std::string_view text) {
  std::string sketch;
  bool follows_file = false;
  for (std::size_t begin = 0; begin < text.size();) {
    if (!IsOfWord(text[begin])) {
      follows_file = follows_file && (text[begin] == ':' || text[begin] == '(');
      sketch += text[begin++];
      continue;
    }
    const std::string_view word(text.begin() + begin, std::find_if_not(text.begin() + begin, text.end(), IsOfWord));
    const char before = begin == 0 ? ' ' : text[begin - 1];
    begin += word.size();
    const bool may_name_file = before == '.' || (begin < text.size() && text[begin] == '.');
    if (follows_file || std::ranges::none_of(word, IsDigit)) {
      sketch += word;
    } else if (may_name_file ? std::ranges::all_of(word, IsDigit) : IsNumber(word, before)) {
      sketch += '#';
    } else {
      const std::size_t digits = may_name_file ? 0 : word.find_first_not_of("0123456789");  // As in 120ns.
      sketch.append(digits > 0 ? "#" : "").append(word.substr(digits));
    }
    follows_file = before == '.' && !IsDigit(word[0]);
  }
  return sketch;
}

std::string DigestOf(const std::set<std::string>& signatures) {
  constexpr std::size_t kLetters = 12;
  const Hash hash = HashValues("findings", std::vector(signatures.begin(), signatures.end()));
  std::string digest;
  for (std::size_t i = 0; i < kLetters; ++i) digest += static_cast<char>('g' + (hash.bytes[i] % 16));
  return digest;
}

}  // namespace tine
