#pragma once

#include <span>

namespace tine {

// For a program that was started as `./prog ARG...`, and has handed over: `words` are its path and those arguments.
// Runs it as a job in the current folder, and returns its exit code. Tine speaks only where the program could not.
int RunDirectly(std::span<char*> words);

}  // namespace tine
