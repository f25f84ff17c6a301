// Why a program stopped. System calls, `cpuid`, `xgetbv` and some x87 instructions are dealt with inside the Sandbox.
#pragma once

#include <string>
#include <variant>

#include "abi/layout.h"

namespace tine {

struct GateCall {
  std::uint64_t call = 0;  // An abi::Call, if the program is honest.
  abi::Address arguments = 0;
};

// A read or write of memory that is not mapped for it. Sandbox::Continue() tries it again.
struct PageFault {
  abi::Address address = 0;
  bool write = false;
  abi::Address instruction = 0;
};

// Anything else that fails a task. It is the same on every host, and whatever happens to be mapped.
struct Crash {
  std::string reason;
  int signal = 0;
};

// See Sandbox::SetTimer. Sandbox::Continue() goes on, and the program cannot tell.
struct TimerExpired {};

using Stop = std::variant<GateCall, PageFault, Crash, TimerExpired>;

}  // namespace tine
