// The specimen: a small hand-made program file that needs neither `tine c++` nor the guest runtime.
#pragma once

#include <string_view>

#include "execute/program/program.h"

namespace tine {

// The file, stamped afresh after `edit` has changed it.
Bytes SpecimenFile(void (*edit)(Bytes& file) = nullptr);
// The file, stamped and then run through `strip`.
Bytes StrippedSpecimenFile();

std::shared_ptr<const Program> Specimen();
// By the name that the linker knows.
abi::Address SpecimenAddress(std::string_view symbol);

}  // namespace tine
