// System calls that go round the guest runtime.
#pragma once

#include <cstring>

#include "abi/calls.h"

inline const char* system_call_site;  // Where a `syscall; ret` lies.

[[gnu::naked]] inline long CallSite(long, long, long, long, long, long, long /*number*/, const char* /*site*/) {
  asm("mov %rcx, %r10; mov 8(%rsp), %rax; jmp *16(%rsp)");
}

long Syscall(long number, auto... arguments) {
  const long a[6] = {(long)arguments...};  // Numbers and pointers alike.
  return CallSite(a[0], a[1], a[2], a[3], a[4], a[5], number, system_call_site);
}

inline const char* SiteInMonitor() {
  return static_cast<const char*>(memmem(reinterpret_cast<const void*>(tine::abi::kGate), 4096, "\x0f\x05\xc3", 3));
}
