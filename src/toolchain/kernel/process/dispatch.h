#pragma once

#include <cstdint>
#include <string>

namespace tine::kernel {

void FillCallTable();

// The call that the running thread has just made, or in which it has been waiting.
void MakeCall();

std::string CallName(std::uint64_t number);

}  // namespace tine::kernel
