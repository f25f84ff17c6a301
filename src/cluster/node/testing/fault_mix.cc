#include "cluster/node/testing/fault_mix.h"

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

#include "base/check.h"

namespace tine::simulation {
namespace {

constexpr auto kNames = std::to_array<std::string_view>({"rot",           "vanish",
                                                         "etcd-flip",     "old-minority",
                                                         "slow-disk",     "hung-disk",
                                                         "failing-disk",  "closed-port",
                                                         "partial-cut",   "split",
                                                         "never-returns", "changes",
                                                         "bin",           "etcd-restored",
                                                         "catastrophe",   "failed-sync",
                                                         "etcd-rewound",  "interrupted-change",
                                                         "growth",        "old-configuration",
                                                         "smear"});
static_assert(kNames.size() == std::to_underlying(Fault::kLast) + 1);

std::set<Fault> UnlessNamed(std::set<Fault> drawn) {
  const char* text = std::getenv("TINE_FAULTS");
  if (text == nullptr) return drawn;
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
  return UnlessNamed(faults);
}

std::set<Fault> ChooseFurtherFaults(Dice& dice) {
  constexpr std::uint64_t kFirst = std::to_underlying(Fault::kFailedSync);
  constexpr std::uint64_t kEnd = std::to_underlying(Fault::kOldConfiguration);
  std::set<Fault> faults;
  for (std::uint64_t draws = 1 + dice.Below(2); draws > 0; --draws) {
    faults.insert(static_cast<Fault>(kFirst + dice.Below(kEnd - kFirst)));
  }
  for (std::uint64_t draws = dice.Below(3); draws > 0; --draws) {
    faults.insert(static_cast<Fault>(dice.Below(std::to_underlying(Fault::kCatastrophe))));
  }
  return UnlessNamed(faults);
}

std::string_view NameOf(Fault fault) { return kNames[std::to_underlying(fault)]; }

}  // namespace tine::simulation
