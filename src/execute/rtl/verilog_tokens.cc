#include "execute/rtl/verilog_tokens.h"

#include <algorithm>
#include <charconv>

namespace tine {
namespace {

using Kind = VerilogToken::Kind;

constexpr std::string_view kSpaces = " \t\r\n\f";
constexpr std::string_view kLongSigns[] = {"<<<=", ">>>=", "<<=", ">>=", "===", "!==", "<=", ">=", "==", "!=", "+=",
                                           "-=",   "*=",   "/=",  "%=",  "&=",  "|=",  "^=", "++", "--", "::", ".*"};

std::size_t NameLength(std::string_view text, std::size_t from = 0) {
  while (from < text.size() && IsNameCharacter(text[from])) ++from;
  return from;
}

std::size_t LengthThrough(std::string_view text, std::string_view end, std::size_t from) {
  const std::size_t at = text.find(end, from);
  return at == std::string_view::npos ? text.size() : at + end.size();
}

std::size_t LengthThroughUnescaped(std::string_view text, char end) {
  std::size_t at = 1;
  while (at < text.size() && text[at] != end)
    at += text.substr(at).starts_with("\\\r\n") ? 3 : text[at] == '\\' ? 2 : 1;
  return std::min(at + 1, text.size());
}

// Of what the text starts with, if that is no token.
std::size_t SkippedLength(std::string_view text) {
  if (kSpaces.contains(text[0])) return 1;
  if (text.starts_with("//")) return LengthThrough(text, "\n", 2);
  if (text.starts_with("/*")) return LengthThrough(text, "*/", 2);
  if (text[0] != '`') return 0;
  const std::string_view directive = text.substr(0, NameLength(text, 1));
  if (directive == "`define" || directive == "`timescale" || directive == "`line") {
    return LengthThroughUnescaped(text, '\n');
  }
  if (directive == "`ifdef" || directive == "`ifndef" || directive == "`elsif" || directive == "`undef") {
    return NameLength(text, std::min(text.find_first_not_of(kSpaces, directive.size()), text.size()));
  }
  return directive == "`else" || directive == "`endif" ? directive.size() : 0;
}

VerilogToken FirstToken(std::string_view text) {
  if (text[0] == '"') return {Kind::kNumber, text.substr(0, LengthThroughUnescaped(text, '"'))};
  if (text[0] == '\\') return {Kind::kName, text.substr(0, text.find_first_of(kSpaces)).substr(1)};
  if (text[0] == '`') return {Kind::kMacro, text.substr(0, NameLength(text, 1))};
  if (text[0] == '\'' || (text[0] >= '0' && text[0] <= '9'))
    return {Kind::kNumber, text.substr(0, NameLength(text, 1))};
  if (IsNameCharacter(text[0])) return {Kind::kName, text.substr(0, NameLength(text))};
  const auto* sign = std::ranges::find_if(kLongSigns, [&](std::string_view each) { return text.starts_with(each); });
  return {Kind::kSign, text.substr(0, sign == std::end(kLongSigns) ? 1 : sign->size())};
}

}  // namespace

std::vector<VerilogToken> TokensOfVerilog(std::string_view source) {
  std::vector<VerilogToken> tokens(kTokensOfPadding, {.text = ";"});
  for (std::uint32_t line = 1; !source.empty();) {
    std::size_t length = SkippedLength(source);
    if (length == 0) {
      tokens.emplace_back(FirstToken(source)).line = line;
      length = tokens.back().text.end() - source.begin();
    }
    line += std::ranges::count(source.substr(0, length), '\n');
    source.remove_prefix(length);
  }
  tokens.resize(tokens.size() + kTokensOfPadding, {.text = ";"});

  std::vector<std::size_t> open;
  for (std::size_t i = 0; i < tokens.size(); ++i) {
    tokens[i].partner = i;
    if (tokens[i].kind != Kind::kSign) continue;
    if (std::string_view("([{").contains(tokens[i].text)) open.push_back(i);
    if (!std::string_view(")]}").contains(tokens[i].text) || open.empty()) continue;
    std::swap(tokens[i].partner, tokens[open.back()].partner);
    open.pop_back();
  }
  return tokens;
}

bool IsNameCharacter(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '_' || character == '$';
}

std::optional<std::int64_t> DecimalOf(std::string_view text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace tine
