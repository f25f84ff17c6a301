#include "node/testing/fault_mix.h"

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

#include "base/check.h"

namespace tine::simulation {
namespace {

constexpr auto kNames = std::to_array<std::string_view>(
    {"rot", "vanish", "etcd-flip", "old-minority", "slow-disk", "hung-disk", "failing-disk", "closed-port",
     "partial-cut", "split", "never-returns", "changes", "bin", "etcd-restored", "catastrophe"});
static_assert(kNames.size() == std::to_underlying(Fault::kLast) + 1);

std::set<Fault> Parse(const char* text) {
  std::set<Fault> faults;
  std::istringstream names(text);
  for (std::string name; std::getline(names, name, ',');) {
    const auto* found = std::ranges::find(kNames, name);
    CHECK(found != kNames.end() || name == "none");
    if (found != kNames.end()) faults.insert(static_cast<Fault>(found - kNames.begin()));
  }
  return faults;
}

}  // namespace

std::set<Fault> ChooseFaults(Dice& dice) {
  std::set<Fault> faults;
  for (std::uint64_t draws = 1 + dice.Below(4); draws > 0; --draws) {
    faults.insert(static_cast<Fault>(dice.Below(std::to_underlying(Fault::kCatastrophe))));
  }
  if (dice.OneIn(12)) faults = {Fault::kCatastrophe};
  const char* chosen = std::getenv("TINE_FAULTS");
  return chosen != nullptr ? Parse(chosen) : faults;
}

std::string_view NameOf(Fault fault) { return kNames[std::to_underlying(fault)]; }

}  // namespace tine::simulation
