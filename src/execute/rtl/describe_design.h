#pragma once

#include "execute/rtl/design.h"

namespace tine {

// For a program that has just been linked: from its debug information, and from Verilator's output and the RTL, which
// that leads to. What cannot be found makes a model `lacking`, and is no error. See journal/rtl-names.md.
RtlDesign DescribeDesign(const ElfFile& program);
// What the commands on signals will lack for it, and why.
std::vector<std::string> GapsIn(const RtlModel& model);

}  // namespace tine
