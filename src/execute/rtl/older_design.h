#pragma once

#include <set>

#include "execute/rtl/design.h"

namespace tine {

// Of the variables that it can force, as "dut.count": within their classes, and so for any instance.
std::set<std::string> ForcedNamesIn(const ElfFile& program);

// Before rules 14, the link guessed bounds from the RTL's text, and knew nothing of `force` or split variables. This
// leaves only what is sure.
void ForgetGuesses(RtlModel& model, const std::set<std::string>& forced);

}  // namespace tine
