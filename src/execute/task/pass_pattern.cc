#include "execute/task/pass_pattern.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include <set>

#include "base/quoted.h"
#include "execute/task/test_list.h"

namespace tine {
namespace {

// Each escape, set, and other byte. A set has its count with it.
std::vector<std::string> PartsOf(const std::string& pattern) {
  static const LazyRE2 kPart = {
      .pattern_ = R"((?s)(\\Q.*?(?:\\E|$)|\\.|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\][+*{]?|.))",
      .options_ = RE2::Latin1};
  std::vector<std::string> parts;
  re2::StringPiece rest(pattern);
  for (std::string part; RE2::Consume(&rest, *kPart, &part);) parts.push_back(part);
  return parts;
}

bool IsSet(const std::string& part) { return part.starts_with('['); }

// No set needs a letter twice, as [PASS] has. Nor does one that stands for a single character have a run of letters, as
// [OK] has, unless each is there in both cases.
bool IsWordInBrackets(const std::string& part) {
  if (!IsSet(part) || part[1] == '^' || part.contains('\\') || part.contains("[:")) return false;
  std::set<char> letters;
  const auto is_repeated = [&](char letter) { return std::isalpha(letter) != 0 && !letters.insert(letter).second; };
  if (std::ranges::any_of(part, is_repeated)) return true;
  static const LazyRE2 kRange = {.pattern_ = "[0-9]-[0-9]|a-[a-z]|A-[A-Z]"};
  static const LazyRE2 kRun = {.pattern_ = "[[:alpha:]][[:alnum:]]|[0-9][[:alpha:]]"};
  const auto has_both_cases = [&](char letter) { return letters.contains(static_cast<char>(letter ^ ' ')); };
  return part.ends_with(']') && !RE2::PartialMatch(part, *kRange) && RE2::PartialMatch(part, *kRun) &&
         !std::ranges::all_of(letters, has_both_cases);
}

// Of the letters outside ASCII that it names, how many satisfy it as a whole line.
std::size_t CountOtherLetters(const RE2& pattern) {
  static const LazyRE2 kLetter = {.pattern_ = R"(([^\x00-\x7f\PL]))"};
  std::set<std::string> enough;
  re2::StringPiece rest(pattern.pattern());
  for (std::string letter; RE2::FindAndConsume(&rest, *kLetter, &letter);) {
    if (RE2::PartialMatch(letter, pattern)) enough.insert(letter);
  }
  return enough.size();
}

// A letter counts if it does as a whole line. Any other character must do amid anything, so that ^\d+$ is taken.
bool IsSatisfiedBySet(const RE2& pattern) {
  std::set<int> enough;
  for (char c = '\t'; c <= '~'; c = c == '\t' ? ' ' : static_cast<char>(c + 1)) {
    const std::string line = std::isalpha(c) != 0 ? std::string{c} : std::string{'\1', c, '\1'};
    if (RE2::PartialMatch(line, pattern)) enough.insert(std::tolower(c));
  }
  return enough.size() + CountOtherLetters(pattern) > 1;
}

// Empty if nothing is wrong with it.
std::string_view FlawOf(const std::string& pattern) {
  const RE2 compiled(pattern, RE2::Quiet);
  if (!compiled.ok()) return "is no expression";
  if (RE2::PartialMatch("", compiled)) return "is satisfied by an empty line";
  if (IsSatisfiedBySet(compiled)) return "is satisfied by any one letter of a set";
  if (RE2::PartialMatch(" ", compiled)) return "is satisfied by a blank line";
  if (std::ranges::any_of(PartsOf(pattern), IsWordInBrackets))
    return "has brackets, which mean any one letter in them, as (x|z) does";
  return "";
}

std::string Escaped(std::string text) {
  RE2::GlobalReplace(&text, R"([][\\^$.|?*+(){}])", R"(\\\0)");
  return text;
}

// With its words in brackets, or else all its sets, as plain text, and without the bars that have nothing on one side.
std::string Mended(const std::string& pattern) {
  const std::vector<std::string> parts = PartsOf(pattern);
  const auto is_text = std::ranges::any_of(parts, IsWordInBrackets) ? IsWordInBrackets : IsSet;
  std::vector<std::string> kept;
  for (const std::string& part : parts) {
    if (part == ")" && !kept.empty() && kept.back() == "|") kept.pop_back();
    if (part == "|" && (kept.empty() || kept.back() == "|" || kept.back() == "(")) continue;
    kept.push_back(is_text(part) ? Escaped(part) : part);
  }
  if (!kept.empty() && kept.back() == "|") kept.pop_back();
  return fmt::to_string(fmt::join(kept, ""));
}

// As a literal string of TOML, which can have neither a quote nor a control character.
std::string AsKey(const std::string& pattern) {
  std::string key = "pass = '";
  for (const unsigned char c : pattern) {
    key += c == '\'' || std::iscntrl(c) != 0 ? fmt::format(R"(\x{:02x})", c) : std::string(1, static_cast<char>(c));
  }
  return key + "'";
}

}  // namespace

Result<> CheckPassPattern(const std::string& pattern) {
  TRY(CheckPattern(pattern));
  const std::string_view flaw = pattern.empty() ? "" : FlawOf(pattern);
  if (flaw.empty()) return {};
  const std::string mended = Mended(pattern);
  const std::string literal = Escaped(pattern);
  std::string remedy = fmt::format("for that very text, write {}", AsKey(literal));
  if (FlawOf(mended).empty() && mended != literal) remedy = fmt::format("write {}; or, {}", AsKey(mended), remedy);
  return Fail(ErrorKind::kBadInput, "{} {}, so a test that failed could pass; {}", Quoted(pattern), flaw, remedy);
}

}  // namespace tine
