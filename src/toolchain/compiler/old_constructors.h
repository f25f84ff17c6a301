// Old compilers list a file's constructors in .ctors, which is run backwards, and its destructors in .dtors, likewise.
// GNU ld puts them in .init_array and .fini_array, and reverses each file's. lld can do only the first.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "execute/program/origins.h"

namespace tine {

// `map` is what lld's -Map wrote for that program.
Result<> ReverseOldConstructors(const std::filesystem::path& program, std::span<const LinkedSection> sections);

}  // namespace tine
