#include "toolchain/compiler/pass/narrow_loads.h"

#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Instructions.h>

namespace tine {

void KeepLoadsNarrow(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* load = llvm::dyn_cast<llvm::LoadInst>(&instruction);
    if (load != nullptr && load->getType()->isIntegerTy() && load->getType()->getIntegerBitWidth() <= 16) {
      load->setAlignment(std::min(load->getAlign(), llvm::Align(2)));
    }
  }
}

}  // namespace tine
