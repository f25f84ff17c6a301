// Each assertion begins by asking Verilator's context whether it is on, and so would never sleep.
#pragma once

#include "toolchain/compiler/skip/helpers.h"

namespace tine::skip {

// Whether it calls a function of Verilator's that only reads a setting.
bool ReadsSetting(const llvm::CallBase& call);

// Makes the function keep each such answer in a variable. It asks as it starts, and again after any call that is not
// known to be pure. Its entry block must end with the load of `table`, the pointer to all the model's modules.
void KeepSettingsInVariables(llvm::Function& function, llvm::Instruction& table, Helpers& helpers);

}  // namespace tine::skip
