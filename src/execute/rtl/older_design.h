#pragma once

#include "execute/rtl/design.h"

namespace tine {

// Before rules 14, the link guessed bounds from the RTL's text, and knew nothing of `force` or split variables. This
// leaves only what is sure.
void ForgetGuesses(RtlModel& model, const ElfFile& program);

}  // namespace tine
