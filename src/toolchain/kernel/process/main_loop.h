#pragma once

namespace tine::kernel {

// Whichever process has the turn runs this. Between two of its rounds, all that matters of the kernel is shared.
[[noreturn]] void RunMainLoop();

}  // namespace tine::kernel
