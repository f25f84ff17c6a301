#pragma once

#include "execute/dwarf/entries.h"
#include "execute/rtl/verilated_folder.h"

namespace tine {

// Finds and reads the folder that one of the design's models was compiled from. `symbols` is its class MODEL__Syms.
Result<VerilatedFolder> ReadOriginOf(const std::string& model, const RtlDesign& design, const DwarfFile& dwarf,
                                     Dwarf_Die symbols);

}  // namespace tine
