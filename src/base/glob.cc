#include "base/glob.h"

#include <array>
#include <optional>

namespace tine {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kNone = std::string_view::npos;

struct Class {
  std::string_view name;
  std::string_view ranges;  // The first and the last byte of each.
};
constexpr std::array<Class, 12> kClasses = {{{"[:alnum:]", "09AZaz"},
                                             {"[:alpha:]", "AZaz"},
                                             {"[:blank:]", "\t\t  "},
                                             {"[:cntrl:]", "\0\x1f\x7f\x7f"sv},
                                             {"[:digit:]", "09"},
                                             {"[:graph:]", "!~"},
                                             {"[:lower:]", "az"},
                                             {"[:print:]", " ~"},
                                             {"[:punct:]", "!/:@[`{~"},
                                             {"[:space:]", "\t\r  "},
                                             {"[:upper:]", "AZ"},
                                             {"[:xdigit:]", "09AFaf"}}};

bool IsBetween(unsigned char byte, unsigned char first, unsigned char last) { return first <= byte && byte <= last; }

bool Take(std::string_view& text, std::string_view start) {
  if (!text.starts_with(start)) return false;
  text.remove_prefix(start.size());
  return true;
}

// One byte of a set, which is not empty. It may be written as \a, [.a.] or [=a=].
char TakeMember(std::string_view& set) {
  const bool is_wrapped =
      set.size() >= 5 && (set.starts_with("[.") || set.starts_with("[=")) && set[3] == set[1] && set[4] == ']';
  const bool is_escaped = set.size() >= 2 && set[0] == '\\';
  const std::size_t before = is_wrapped ? 2 : static_cast<std::size_t>(is_escaped);
  const char member = set[before];
  set.remove_prefix(is_wrapped ? 5 : before + 1);
  return member;
}

// Whether the class, range or byte with which `set` begins has `byte`.
bool TakeItem(std::string_view& set, char byte) {
  for (const auto& [name, ranges] : kClasses) {
    if (!Take(set, name)) continue;
    for (std::size_t i = 0; i < ranges.size(); i += 2) {
      if (IsBetween(byte, ranges[i], ranges[i + 1])) return true;
    }
    return false;
  }
  const char first = TakeMember(set);
  const bool is_range = set.size() >= 2 && set[1] != ']' && Take(set, "-");
  return IsBetween(byte, first, is_range ? TakeMember(set) : first);
}

// Whether the [...] with which `glob` begins has `byte`. Nothing if there is none, or it is never closed.
std::optional<bool> TakeSet(std::string_view& glob, char byte) {
  std::string_view set = glob;
  if (!Take(set, "[")) return std::nullopt;
  const bool is_negated = Take(set, "!") || Take(set, "^");
  for (bool has_it = false; !set.empty();) {
    has_it |= TakeItem(set, byte);
    if (!Take(set, "]")) continue;
    glob = set;
    return has_it != is_negated;
  }
  return std::nullopt;
}

// Whether what begins `glob`, which is no star, matches `byte`.
bool TakeMatch(std::string_view& glob, char byte) {
  if (Take(glob, "?")) return byte != '/';
  if (const std::optional<bool> has_it = TakeSet(glob, byte)) return *has_it && byte != '/';
  Take(glob, "\\");
  return Take(glob, {&byte, 1});
}

}  // namespace

bool MatchesGlob(std::string_view glob, std::string_view path) {
  // After a mismatch, only the last star need take more.
  std::string_view after_star;
  std::size_t star_end = kNone;
  for (std::size_t at = 0;;) {
    if (Take(glob, "*")) {
      after_star = glob;
      star_end = at;
    } else if (glob.empty() && (at == path.size() || path[at] == '/')) {
      return true;
    } else if (at < path.size() && TakeMatch(glob, path[at])) {
      ++at;
    } else if (star_end < path.size() && path[star_end] != '/') {
      glob = after_star;
      at = ++star_end;
    } else {
      return false;
    }
  }
}

}  // namespace tine
