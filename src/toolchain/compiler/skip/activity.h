// When each signal is expected to change. This steers only the grouping, and so the speed.
#pragma once

#include <llvm/ADT/StringMap.h>

#include <map>
#include <optional>

#include "toolchain/compiler/skip/cells.h"
#include "toolchain/compiler/skip/measured_activity.h"

namespace tine::skip {

// It goes by the samples under a folder. Without any, it guesses that the signals of one instance change together.
class ActivityProfile {
 public:
  ActivityProfile(llvm::StringRef folder, Modules& modules) : folder_(folder), modules_(modules) {}

  // Nothing, for a temporary.
  std::optional<Activity> Of(const Scope& scope, const Cell& cell);

 private:
  using SignalCounts = llvm::StringMap<int>;  // By instance, with those of the instances within it.

  // `path` starts from the scope, and has Verilator's spelling.
  std::optional<std::uint64_t> KeyOf(const Scope& scope, llvm::StringRef path);
  Activity Guess(const Scope& scope, llvm::StringRef path);
  const SignalCounts& CountsIn(const Scope& scope);

  llvm::StringRef folder_;
  Modules& modules_;
  std::optional<MeasuredActivity> measured_;  // Most files have no logic, and do not read it.
  std::map<const std::vector<Member>*, SignalCounts> counts_;
  llvm::StringMap<Activity> of_instance_;
};

// Those of all a model's modules, by its table of them.
std::vector<abi::activity::Signal> SignalsToSample(const llvm::DICompositeType& table, Modules& modules);

}  // namespace tine::skip
