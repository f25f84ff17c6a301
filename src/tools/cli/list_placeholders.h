// {name} and {seed} in a list, as far as the client fills them in. A node fills in the seed for all but files.
#pragma once

#include "tools/cli/list_file.h"

namespace tine {

// Whether its name or its path has either.
bool VariesByTest(const ListFile::NamedPath& file);

// The test with its top's arguments and variables, and those of its top's files that vary by test; and with its `name`
// for each {name}.
Result<ListFile::Section> WithTopAndName(const ListFile& file, const ListFile::Section& test);

// Whether a path or a name of its `files` or `expect` has {seed}.
bool HasSeededPaths(const ListFile::Section& test);
ListFile::NamedPath WithSeed(ListFile::NamedPath file, std::uint32_t seed);

}  // namespace tine
