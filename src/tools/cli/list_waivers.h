// A list's [[waive]] tables and its `excuse`. docs/waivers.md describes them.
#pragma once

#include "cluster/config/toml_file.h"
#include "tools/cli/list_file.h"

namespace tine {

// Gives each section of `file` those waivers of `root` that cover any of its tests. Every error is kBadInput.
Result<> ReadWaivers(const toml::table& root, std::uint32_t lines_before, ListFile& file);

// kBadInput unless it is an expression that tells some lines from others, or empty.
Result<> CheckErrorPattern(const std::string& pattern);

// Whether any test has a waiver or an `excuse`.
bool PardonsAny(const ListFile& file);

}  // namespace tine
