// What the optimiser cannot see in the code that Verilator generates. See journal/faster-models.md.
#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// The class of the module whose logic the function evaluates, if it is one such as Vtb___024root___nba_comb__TOP__0.
// Its one argument points to that module.
llvm::StructType* EvaluatedModuleOf(const llvm::Function& function);

// Before optimisation. Says that such a function may read any signal of its module, so that `c ? a : b` needs no
// branch.
void DeclareSignalsReadable(llvm::Function& function);

// Before optimisation. Verilator's makefile asks for -Os, which leaves a call, with its check for marks, for each use
// of a queue or a handle. In a file that uses Verilator's classes, this inlines and selects instructions as -O2 does.
// Cold functions stay small, and so do all under -Oz.
void FavourSpeedInSimulator(llvm::Module& module);

}  // namespace tine
