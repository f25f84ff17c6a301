// A variable that Verilator keeps in several members, because it is forced or split.
#pragma once

#include <map>

#include "execute/rtl/elaboration.h"

namespace tine {

// Only members that the model keeps up to date. One that is no vector has 0 bits.
struct Scattered {
  std::optional<std::uint64_t> own_offset;  // Of the one that has its plain name.
  std::map<std::string, RtlPiece> forcing;  // By the name's ending, such as "__VforceEn".
  std::map<std::int64_t, RtlPiece> split;   // By the lowest bit of each.
  std::set<std::string> parts;              // The names that those have by themselves.
};

// What makes up its value; the last has the highest bit. None, if that is not known, or if one plain member has it.
std::vector<RtlPiece> PiecesOf(const Scattered& members, const std::optional<Elaboration::Shape>& shape);

}  // namespace tine
