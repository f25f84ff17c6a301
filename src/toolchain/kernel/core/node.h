// The kernel's side of abi/command.h, and its other calls to the host.
#pragma once

#include <sys/syscall.h>
#include <string_view>
#include "abi/command.h"
#include "abi/host_call.h"
#include "toolchain/kernel/core/layout.h"

namespace tine::kernel {

using abi::HostCall;
using MessageKind = abi::command::Message::Kind;

inline const abi::command::Launch& launch() {
  return *reinterpret_cast<const abi::command::Launch*>(abi::command::kKernelAddress + abi::command::kKernelBytes);
}
inline bool TimeIsUp() { return __atomic_load_n(&launch().time_is_up, __ATOMIC_RELAXED) != 0; }
inline bool PauseIsWanted() { return __atomic_load_n(&launch().pause_is_wanted, __ATOMIC_RELAXED) != 0; }

// Text that is too long for one message is sent as several.
void SendToNode(MessageKind kind, std::string_view payload);
abi::command::Reply AwaitReply();
// After the last message, until the node kills the process.
[[noreturn]] void AwaitDeath();

// Each sentence is sent only once.
void Warn(std::string_view sentence);

// The result of a host call that can fail only for want of memory or the like. The command never learns of that: the
// node gives up this attempt. `what` follows "would not let a command".
long MustSucceed(long result, std::string_view what);

// All of those bytes. `number` is that of pread or pwrite.
void Transfer(long number, int file, const void* bytes, std::uint64_t count, std::uint64_t offset);

// Always at that address, and with no memory set aside. `file` is -1 for zeros.
void MapOnHost(Address address, std::uint64_t size, int protection, bool is_shared, int file = -1,
               std::uint64_t offset = 0);

// A bug of the kernel's, or a command that wrote over it.
[[noreturn]] void Crash(std::string_view what);

}  // namespace tine::kernel
