// Old compilers list a file's constructors in .ctors, which is run backwards, and its destructors in .dtors, likewise.
// GNU ld puts them in .init_array and .fini_array, and reverses each file's. lld can do only the first.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/error.h"

namespace tine {

// `map` is what lld's -Map wrote for that program.
Result<> ReverseOldConstructors(const std::filesystem::path& program, std::string_view map);

}  // namespace tine
