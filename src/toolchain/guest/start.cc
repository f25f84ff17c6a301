// How the root and each child begin.
#include <alloca.h>
#include <elf.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstdio>

#include "abi/descriptor.h"
#include "toolchain/guest/branching.h"
#include "toolchain/guest/buffered_writers.h"
#include "toolchain/guest/environment.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/profiles.h"
#include "toolchain/guest/stream_calls.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/timeout.h"

extern "C" {
void __tine_start_root();
void __tine_start_child();
void __tine_on_syscall();
void __tine_call_closure(void* closure, std::size_t index, void (*run)(void*, std::size_t));

// The Itanium C++ ABI's record of the exceptions in flight.
struct ExceptionGlobals {
  void* caught;
  unsigned uncaught;
};
ExceptionGlobals* CurrentExceptions() asm("__cxa_get_globals");
}

namespace tine::guest {
namespace {

// Writable, as a program may expect.
constinit char program_name[] = "program";
constinit char environment[][16] = {"HOME=/", "LANG=C", "PATH=/usr/bin", "TZ=UTC0", "USER=tine"};
constexpr char kNotRandom[16] = "tine is steady.";

// Runs before any static constructor.
void PrepareLibraries() {
  StartEnvironment();
  SetStandardBuffers();
  if (IsStdoutUsersTerminal()) setlinebuf(stdout);
  NoteLibrarysBreak();
  CloseUnusedHeap();
  BeforeSimulating();
}
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kPrepareLibraries = PrepareLibraries;

}  // namespace

extern "C" {

// Builds the stack that Linux would. The C library is not ready, so this must not call even memcpy.
[[noreturn, clang::no_builtin]] void __tine_run_root() {
  StartList();
  const std::uint64_t argument_bytes = CallNode(Call::kArguments);
  char* arguments = static_cast<char*>(alloca(argument_bytes));
  TakeAnswer(arguments, argument_bytes);
  std::uint64_t argument_count = 1;
  for (std::uint64_t i = 0; i < argument_bytes; ++i) argument_count += arguments[i] == '\0';

  constexpr std::size_t kMostOtherWords = 48;
  auto* const stack = static_cast<std::uint64_t*>(alloca((argument_count + kMostOtherWords) * sizeof(std::uint64_t)));
  std::uint64_t* next = stack;
  const auto push = [&](auto... words) { ((*next++ = words), ...); };
  push(argument_count, AddressOf(program_name));
  for (std::uint64_t i = 0; i < argument_bytes; ++i) {
    if (i == 0 || arguments[i - 1] == '\0') push(AddressOf(arguments + i));
  }
  push(0);
  for (const char* variable : environment) push(AddressOf(variable));
  push(0);
  push(AT_PHDR, AddressOf(ProgramHeaders().data()), AT_PHNUM, ProgramHeaders().size(), AT_PHENT, sizeof(Elf64_Phdr));
  push(AT_UID, kUserId, AT_EUID, kUserId, AT_GID, kUserId, AT_EGID, kUserId, AT_SECURE, 0);
  push(AT_PAGESZ, kPageBytes, AT_CLKTCK, 100, AT_RANDOM, AddressOf(kNotRandom), AT_EXECFN, AddressOf(program_name));
  push(AT_NULL, 0);

  asm volatile("mov %0, %%rsp; jmp _start" : : "r"(stack), "d"(0) : "memory");
  __builtin_unreachable();
}

[[noreturn]] void __tine_run_child(const Fork& origin, std::uint64_t index) {
  if (index == abi::kTestIndex) ResumeAsTest(AddressOf(&origin));
  BecomeChild(origin, index);
  InheritProcess();
  ForgetStreamCalls();
  InheritBufferedWriters();
  RestartTimeout();
  DetachStandardFiles();
  StartChildsProfile();
  for (const Range place : origin.true_bools) std::fill_n(reinterpret_cast<bool*>(place.begin), place.size(), true);
  origin.floating_point.Restore();
  // The parent's exceptions belong to the parent's stack. Testing first leaves this block clean in most children.
  if (ExceptionGlobals* exceptions = CurrentExceptions(); exceptions->caught != nullptr || exceptions->uncaught != 0) {
    *exceptions = {};
  }
  __tine_call_closure(origin.body.closure, index, origin.body.run);
  FinishChild({});
}

// An abi::Descriptor, but with pointers, since a function's address is not a constant integer.
struct LinkedDescriptor {
  std::uint64_t magic = abi::kDescriptorMagic;
  std::uint64_t rules_version = abi::kRulesVersion;
  void (*start_root)() = __tine_start_root;
  void (*start_child)() = __tine_start_child;
  void (*on_syscall)() = __tine_on_syscall;
  void (*on_fault)() = OnFault;
  Address fault_stack_top = kFaultStack.end;
};
static_assert(sizeof(LinkedDescriptor) == sizeof(abi::Descriptor));
[[gnu::used, gnu::retain, gnu::section(".tine")]] extern constexpr LinkedDescriptor __tine_descriptor{};

}  // extern "C"
}  // namespace tine::guest
