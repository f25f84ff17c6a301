// Writes a function's abi::skip::Function.
#pragma once

#include "toolchain/compiler/skip/outline.h"

namespace tine::skip {

// It is declared if need be, and is then null in a program that lacks it.
llvm::GlobalVariable* DescriptionOf(llvm::Function& function);

// `chunks` are the functions that the segments' chunks have become.
void Describe(llvm::Function& function, const std::vector<Segment>& segments, llvm::ArrayRef<llvm::Function*> chunks,
              const Cells& cells, const Frame& kept, bool is_flat);

}  // namespace tine::skip
