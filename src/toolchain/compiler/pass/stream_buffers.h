// A stream buffer of the program's may keep text anywhere, so only its own functions know that it has some to flush.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// If the function overrides a stream buffer's `overflow`, `xsputn` or `sync`, makes it tell the runtime that the buffer
// has taken text, or has passed it on. See guest/own_buffers.h. It must run before inlining.
void ReportStreamBufferUse(llvm::Function& function);

}  // namespace tine
