#pragma once

#include "tools/why/trials.h"

namespace tine {

// What differs between two trials of one test, but for a bench's program: files, arguments, keys of the list, and the
// files in a command's images. Each is a few words, such as "the file rtl/alu.v".
Result<std::vector<std::string>> ListChanges(RunService& service, const Trial& one, const Trial& other);

}  // namespace tine
