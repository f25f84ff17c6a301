// The puppet is a program with no runtime. It reads its next move from a live file, makes it, and asks again.
#pragma once

#include "abi/calls.h"

namespace tine::fuzz {

// Store `words` at `address`, and then perhaps make a call with them as its arguments.
struct Move {
  abi::Address address;
  std::uint64_t words[8];
  std::uint64_t marked;
  std::uint64_t calls;
  abi::Call call;
};

}  // namespace tine::fuzz
