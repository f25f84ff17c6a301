#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Tells guest/buffered_writers.h when a waveform is opened, dumped to, flushed or closed. Must run before inlining.
void ReportWaveformCalls(llvm::Function& function);

}  // namespace tine
