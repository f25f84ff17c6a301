#pragma once

#include <re2/re2.h>

#include <memory>
#include <string>

namespace tine {

// Compiling an expression costs hundreds of times as much as trying it on a line, and each failure may be tried against
// all of a list's waivers. So the process keeps those that it has compiled, for any thread. It need not be `ok()`.
std::shared_ptr<const RE2> CompiledPattern(const std::string& pattern);

}  // namespace tine
