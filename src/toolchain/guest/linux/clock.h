#pragma once

#include <chrono>
#include <ctime>

namespace tine::guest {

// The logged time since 1970, plus all the sleeps that were skipped. It never goes back.
std::chrono::nanoseconds Now();

// Returns at once, with the clock moved on by `time`, or up to it if it is `absolute`.
void Sleep(const timespec& time, bool absolute);

}  // namespace tine::guest
