// What a link works out across the ports of a design's instances.
#pragma once

#include <map>

#include "execute/rtl/design.h"

namespace tine {

// For RtlModel::outputs. `outputs` is from Elaboration::Outputs.
std::vector<RtlOutput> OutputsByOtherNames(const RtlModel& model, const std::map<std::string, std::string>& outputs);

// Among a variable's lines, this and a module's name stand for those of a block whose own are not known.
inline constexpr std::string_view kInsideBlock = "somewhere in the block ";
// Replaces each kMarkOfBlocksPort by the lines that the block's own model has.
void PutInLinesOfBlocks(RtlDesign& design);

}  // namespace tine
