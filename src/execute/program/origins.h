// Who made each part of a program's code, which decides whether its bytes may be changed.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "abi/layout.h"

namespace tine {

inline constexpr std::string_view kTrustFlag = "--tine-trust=";

struct LinkedSection {
  abi::Range range;
  std::string_view file;  // "a.o", or "libb.a(c.o)".
  std::string_view name;
};

// The input sections in a map that lld wrote, which must outlive them.
std::vector<LinkedSection> SectionsInMap(std::string_view map);

// The object or archive, of a LinkedSection's `file`.
std::filesystem::path PathOf(std::string_view file);

// The name of its object or archive, with no folder, and without what clang adds to that of a temporary file.
std::string ShortNameOf(const LinkedSection& section);

// Those of the system's libraries, of Tine's runtime in `runtime_folder`, and of the files with these short names.
std::vector<abi::Range> TrustedRanges(std::span<const LinkedSection> sections, const std::string& runtime_folder,
                                      std::span<const std::string> names);

}  // namespace tine
