#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Tells guest/buffered_writers.h when an FST waveform is opened, dumped to, flushed or closed. Must run before
// inlining.
void ReportFstCalls(llvm::Function& function);

}  // namespace tine
