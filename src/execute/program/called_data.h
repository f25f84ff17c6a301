// Bytes among the code that are data are not patched, and yet they can be run. See journal/code-and-data.md.
#pragma once

#include <optional>

#include "execute/program/code_map.h"

namespace tine {

struct CalledData {
  std::size_t at;
  Instruction unrepeatable;
};

// Data that reads as a whole function which would have to trap, and whose address may get to a call. It may, unless
// only functions that call nothing take it, directly or from variables of their own.
std::optional<CalledData> FindCalledData(ByteView code, const CodeClues& clues, const CodeMap& map,
                                         const std::stop_token& stop);

}  // namespace tine
