#pragma once

namespace tine {

// How a command's first process exits if it cannot enter the kernel.
enum class StarterExit { kCannotStart = 101, kCannotFilter = 102 };

}  // namespace tine
