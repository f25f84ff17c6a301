#pragma once

namespace tine::kernel {

// For the running process, which that signal is about to kill. It writes `core` in its working folder if Linux would,
// and says whether the wait status is to show that.
bool DumpCore(int signal);

}  // namespace tine::kernel
