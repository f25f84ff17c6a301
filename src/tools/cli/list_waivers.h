// A list's [[waive]] tables and its `excuse`. docs/waivers.md describes them.
#pragma once

#include "cluster/config/toml_file.h"
#include "tools/cli/list_file.h"

namespace tine {

// Adds the waivers of `root` to `file`, which has all its tests. Every error is kBadInput.
Result<> ReadWaivers(const toml::table& root, std::uint32_t lines_before, ListFile& file);

// The nodes that can run a program of earlier rules may look for them only in each setup.
void AddWaivers(const ListFile& file, std::uint64_t rules_version, TestList& list);

// kBadInput unless it is an expression that tells some lines from others, or empty.
Result<> CheckErrorPattern(const std::string& pattern);

// Whether any test has a waiver or an `excuse`.
bool PardonsAny(const ListFile& file);

}  // namespace tine
