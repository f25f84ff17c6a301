// What a process does when its host allows it no more threads.
#pragma once

#include <chrono>

namespace tine {

// A node waits for as long as it takes. A command is to give up, by a function that does not return.
void SetGivingUpOnThreads(void (*give_up)());

// To be called between tries at starting a thread, the first of which was at `since`.
void GiveUpOnThreadsIfDue(std::chrono::steady_clock::time_point since);

}  // namespace tine
