#include "execute/judge/sketch.h"

#include <algorithm>
#include <cctype>
#include <vector>

#include "base/hash.h"

namespace tine {
namespace {

bool IsDigit(char letter) { return letter >= '0' && letter <= '9'; }

}  // namespace

std::string SketchOf(std::string_view text) {
  std::string sketch;
  for (std::size_t begin = 0; begin < text.size();) {
    std::size_t end = begin;
    while (end < text.size() && (std::isalnum(static_cast<unsigned char>(text[end])) != 0 || text[end] == '_')) ++end;
    const std::string_view word = text.substr(begin, std::max(end, begin + 1) - begin);
    const bool is_number = std::ranges::any_of(word, IsDigit) &&
                           word.find_first_not_of("0123456789abcdefABCDEFx") == std::string_view::npos &&
                           (!word.contains('x') || word.starts_with("0x"));
    sketch += is_number && (begin == 0 || (text[begin - 1] != ':' && text[begin - 1] != '(')) ? "#" : word;
    begin += word.size();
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
