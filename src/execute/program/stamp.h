// A program file's checksum, which tells a damaged copy from a good one. It is no defence against a forger.
// See docs/formats/program.md.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "execute/program/elf_file.h"

namespace tine {

// Fills in the checksum section of a file that has just been linked.
Result<> StampProgram(const std::filesystem::path& path);

// kBadInput if any bit has changed since then. Of a file that has shrunk, as by `strip`, or that was not read whole,
// only what is loaded counts.
Result<> CheckStamp(const ElfFile& elf);

}  // namespace tine
