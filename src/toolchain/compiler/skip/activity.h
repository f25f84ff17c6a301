// When each signal is expected to change. This steers only the grouping, and so the speed.
#pragma once

#include <llvm/ADT/StringMap.h>

#include <map>
#include <optional>

#include "toolchain/compiler/skip/cells.h"
#include "toolchain/compiler/skip/grouping.h"

namespace tine::skip {

// It guesses that the signals of one instance change together. Measurements did little better: see journal/skipping.md.
class ActivityProfile {
 public:
  // Nothing, for a temporary that belongs to no instance.
  std::optional<Activity> Of(const Scope& scope, llvm::StringRef member);

 private:
  using SignalCounts = llvm::StringMap<int>;  // By instance, with those of the instances within it.

  // `path` starts from the scope, and has Verilator's spelling.
  Activity OfRtlName(const Scope& scope, llvm::StringRef path);
  const SignalCounts& CountsIn(const Scope& scope);

  std::map<const std::vector<Member>*, SignalCounts> counts_;
  llvm::StringMap<Activity> of_instance_;
};

}  // namespace tine::skip
