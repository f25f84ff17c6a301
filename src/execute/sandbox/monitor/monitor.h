// The monitor: the few kilobytes in a sandbox that are not the program's. It obeys the node and reports to it.
// It is not trusted: a hostile program can take it over, and is then held by the filter alone.
#pragma once

#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

#include "execute/sandbox/control.h"

#pragma GCC visibility push(hidden)

namespace tine::monitor {

extern "C" {

extern Control control;  // The last thing in the monitor's memory.

// In entry.S.
long RawSyscall(long a, long b, long c, long d, long e, long f, long number);
// Leaves nothing in any register of what ran before, and abandons any fault or gate call that is under way.
[[noreturn]] void EnterProgram(std::uint64_t first, std::uint64_t second, abi::Address function, abi::Address stack);
// Likewise, but it returns `value` to control.caller, which it clears.
[[noreturn]] void ReturnToCaller(std::uint64_t value);
// A wild load can land in the monitor, and must find nothing that depends on the host or on earlier stops. So every way
// out wipes the stack that it used. These two may be started again from any instruction.
void ReturnFromSignal();  // Wipes what lies below the signal's frame.
void ReturnFromSignalEnd();
void Resume();       // Wipes the frame itself, and jumps to `resume_at`.
void ResumeWiped();  // It has an instruction for each word up to here, and may be entered at any.
void ResumeEnd();
extern abi::Address resume_at;
extern bool signals_have_nested;
extern char signal_stack[], signal_stack_top[];
// These run as if they were the program's own code, so that they can fault and be tried again.
void StoreX87Environment();
void StoreX87Status();
void LoadX87Status();
void Remainder();
void NearestRemainder();
void LoadMxcsr();
extern struct {
  abi::Address destination;
  abi::Address next_instruction;
} stand_in;
extern std::uint64_t return_flags;  // What the gate leaves in the flags register.

// Called from entry.S.
[[noreturn]] void Start();
struct GateExit {
  std::uint64_t value;
  std::uint64_t traps;  // In place of returning.
};
GateExit OnGateCall(std::uint64_t call, abi::Address arguments);
}

template <class A = long, class B = long, class C = long, class D = long, class E = long, class F = long>
long Syscall(long number, A a = 0, B b = 0, C c = 0, D d = 0, E e = 0, F f = 0) {
  return RawSyscall((long)a, (long)b, (long)c, (long)d, (long)e, (long)f, number);  // Numbers and pointers alike.
}

[[noreturn]] inline void Quit(Exit why) {
  Syscall(SYS_exit_group, why);
  __builtin_unreachable();
}

// The arguments of `mmap` for one kind of Change.
struct MapArguments {
  std::uint32_t protection;
  std::uint32_t flags;
  int file;
};

constexpr MapArguments ArgumentsFor(Change::Kind kind) {
  constexpr std::uint32_t kShared = MAP_FIXED | MAP_SHARED;
  constexpr std::uint32_t kPrivate = MAP_FIXED | MAP_PRIVATE | MAP_NORESERVE;
  switch (kind) {
    case Change::Kind::kPrivateZeros:
      return {PROT_READ | PROT_WRITE, kPrivate | MAP_ANONYMOUS, -1};
    case Change::Kind::kPrivateArena:
      return {PROT_READ | PROT_WRITE, kPrivate, kArenaFile};
    case Change::Kind::kArena:
      return {PROT_READ, kShared, kArenaFile};
    case Change::Kind::kScratchToRead:
      return {PROT_READ, kShared, kScratchFile};
    case Change::Kind::kScratch:
      return {PROT_READ | PROT_WRITE, kShared, kScratchFile};
    case Change::Kind::kPopulatedScratch:
      return {PROT_READ | PROT_WRITE, kShared | MAP_POPULATE, kScratchFile};
    case Change::Kind::kConstants:
      return {PROT_READ, kShared, kImageFile};
    case Change::Kind::kCode:
      return {PROT_READ | PROT_EXEC, kShared, kImageFile};
    case Change::Kind::kProbeCode:
      return {PROT_READ | PROT_EXEC, kShared, kControlFile};
    case Change::Kind::kProbeData:
      return {PROT_READ | PROT_WRITE, kShared, kControlFile};
    default:
      return {PROT_READ, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1};
  }
}

inline constexpr int kMoveFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
inline constexpr int kThisProcess = -10000;  // PIDFD_SELF, which Linux has had since 6.15.
inline constexpr int kTimer = 0;             // The id of a process's first.

// Carries out control.changes.
void MakeChanges();
// Tells the node, and obeys it until it orders a return or a resumption.
Order ReportAndWait(Report::Event event);
void OnSignal(int signal, siginfo_t* info, void* context);

// From then on, a system call from outside the monitor raises SIGSYS, and one from inside is either harmless or fatal.
bool InstallFilter();

}  // namespace tine::monitor

#pragma GCC visibility pop
