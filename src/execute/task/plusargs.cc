#include "execute/task/plusargs.h"

#include <re2/re2.h>

#include <cstdint>
#include <map>

namespace tine {
namespace {

enum class Rank : std::uint8_t { kTop, kCommandLine, kOwn };

// All but the value of +cycles=10, +mode:fast, +verilator+seed+7 or +depth8. Empty if the argument is no plusarg, as a
// number with a sign is not, or is one of those that UVM applies one after another.
std::string NameOf(const std::string& argument) {
  static const LazyRE2 kAddsUp = {.pattern_ = R"((?i)^\+uvm_set_)", .options_ = RE2::Latin1};
  static const LazyRE2 kName = {.pattern_ = R"((?s)^(?:(\+[^=:]*[=:])|(\+.*\+)|(\+.+?)(?:\d|\{seed\})*$))",
                                .options_ = RE2::Latin1};
  static const LazyRE2 kNumber = {.pattern_ = R"((?i)\+(?:0x[\da-f]+|[\d.]+(?:e[-+]?\d+)?))", .options_ = RE2::Latin1};
  std::string before_sign;
  std::string before_plus;
  std::string before_digits;
  if (!RE2::PartialMatch(argument, *kAddsUp) && !RE2::FullMatch(argument, *kNumber)) {
    RE2::PartialMatch(argument, *kName, &before_sign, &before_plus, &before_digits);
  }
  return before_sign + before_plus + before_digits;
}

struct Places {
  std::size_t first = 0;
  std::size_t last = 0;
};

struct Plusarg {
  Places of_all;
  Places of_winner;
  Rank winner = Rank::kTop;
};

}  // namespace

std::vector<std::string> JoinArguments(std::span<const std::string> of_command_line,
                                       std::span<const std::string> of_top, std::span<const std::string> own) {
  std::vector<std::string> all;
  std::map<std::string, Plusarg> by_name;
  const auto add = [&](std::span<const std::string> arguments, Rank rank) {
    for (const std::string& argument : arguments) {
      const Places here = {all.size(), all.size()};
      all.push_back(argument);
      Plusarg& plusarg = by_name.try_emplace(NameOf(argument), here, here, rank).first->second;
      plusarg.of_all.last = here.last;
      if (rank == plusarg.winner) plusarg.of_winner.last = here.last;
      if (rank > plusarg.winner) plusarg = {.of_all = plusarg.of_all, .of_winner = here, .winner = rank};
    }
  };
  add(of_command_line, Rank::kCommandLine);
  add(of_top, Rank::kTop);
  add(own, Rank::kOwn);
  by_name.erase("");

  std::map<std::size_t, std::size_t> copies;  // From the place before which a copy goes, to that of its original.
  std::map<std::size_t, std::size_t> later_copies;
  for (const auto& [name, plusarg] : by_name) {
    const auto& [of_all, of_winner, winner] = plusarg;
    if (all[of_all.first] != all[of_winner.first]) copies[of_all.first] = of_winner.first;
    if (all[of_all.last] != all[of_winner.last]) later_copies[of_all.last] = of_winner.last;
  }
  std::vector<std::string> joined;
  for (std::size_t place = 0; place < all.size(); ++place) {
    if (copies.contains(place)) joined.push_back(all[copies[place]]);
    joined.push_back(all[place]);
    if (later_copies.contains(place)) joined.push_back(all[later_copies[place]]);
  }
  return joined;
}

}  // namespace tine
