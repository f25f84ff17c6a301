// Makes a Verilated model skip the logic whose inputs have not changed. See docs/skipping.md, and journal/skipping.md
// for the reasons.
//
// Each file is compiled alone, so make and ccache need to know nothing. The runtime wires the files together.
#pragma once

#include <llvm/IR/Module.h>
#include <llvm/IR/PassManager.h>

namespace tine {

struct SkipOptions {
  bool is_on;
  bool is_asked_for;           // If not, a small model gets the ordinary build.
  llvm::StringRef obstacle;    // Why it is off, unless the user turned it off.
  std::uint64_t audit_period;  // 0 unless the user has chosen one.
};

// Before optimisation. Every file needs this, even if skipping is off, to say which signals it writes.
void SkipIdleLogic(llvm::Module& module, llvm::FunctionAnalysisManager& analyses, SkipOptions options);

}  // namespace tine
