#pragma once

#include "abi/calls.h"

namespace tine::abi {

// From rules 15, for Call::kLookUp alone. It has a file of each name that the test's `expect` or `logs` stands for.
inline constexpr Folder kJudgedFolder{2};

}  // namespace tine::abi
