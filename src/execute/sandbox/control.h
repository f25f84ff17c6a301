// What a node and the monitor in its sandbox share. They take turns: the node fills in `order` and `changes` and rings,
// the monitor obeys, runs the program, fills in `report` and rings back.
//
// A hostile program can write here at any moment. So the node copies a report once, and believes it no more than it
// would believe the program.
#pragma once

#include <sys/ucontext.h>

#include <cstdint>

#include "abi/layout.h"
#include "execute/sandbox/doorbell.h"

namespace tine::monitor {

// The descriptors that the monitor is started with.
enum File : int {
  kOrdersPipe = 3,
  kReportsPipe,
  kLifelinePipe,  // Never written. When the node's end closes, the kernel kills the sandbox.
  kArenaFile,
  kScratchFile,
  kImageFile,    // Closed before the program runs.
  kControlFile,  // Likewise.
  kFileEnd,
};

// A userfaultfd for the node to take, if the host gives one. The filter lets the sandbox do nothing with it.
inline constexpr int kFaultsFile = 0;

// The monitor's exit status.
enum class Exit : int { kNodeGone = 1, kCannotStart, kCannotFilter, kCannotMap, kSignalled };

inline constexpr std::uint64_t kPageBytes = 4096;

// A change to the address space, or to the sandbox's private copies of pages.
struct Change {
  enum class Kind : std::uint64_t {
    kUnmap,
    kProtect,  // Read-only.
    kClose,    // No access.
    kUnprotect,
    kZeros,
    kPrivateZeros,
    kDropCopies,
    kClear,
    kSetTimer,  // `offset` is its period, in nanoseconds; 0 stops it.
    kHide,      // Keeps other processes from reading this one.
    kArena,     // From here on, each has an offset in a file or in the Tray.
    kScratchToRead,
    kScratch,
    kPopulatedScratch,
    kConstants,
    kCode,
    kProbeCode,
    kProbeData,
    kPrivateArena,
    kPark,             // Moves a mapping of the scratch file to kParking.
    kUnpark,           // And from there.
    kMove,             // Both in one step, from Change::source.
    kCopyToTray,       // One page: all of its contents, and its lines that have marks.
    kCopyLinesToTray,  // Of one page, the lines that have marks or are not zero.
    kCopyFromArena,
    kRestoreFromTray,  // And clears its marks.
  };
  Kind kind;
  abi::Range range;
  std::uint64_t offset;  // In the file that `kind` implies.
  abi::Address source = 0;
};

struct Order {
  enum class Action : std::uint32_t {
    kWait,            // Only make the changes.
    kEnter,           // Jump to `target` on `stack`, with `values` as the arguments.
    kReturn,          // From the gate, with values[0].
    kResume,          // From a fault, with Control::registers.
    kReturnToCaller,  // After any stop: as kReturn, but from the call of Control::caller.

    // For a checkpoint. Each reports a fault, without running the program.
    kTrapInGate,       // In place of kReturn. The registers are those with which the call could be made again.
    kShowVectorState,  // From a fault, which then resumes with Control::vector_state too.

    // As kResume, after a repeatable form of a floating-point instruction.
    kStoreX87Environment,  // `fnstenv` to `target`.
    kStoreX87Status,       // `fnstsw` to `target`.
    kLoadX87Status,        // `fnstsw %ax`.
    kRemainder,            // `fprem`.
    kNearestRemainder,     // `fprem1`.
    kLoadMxcsr,            // `ldmxcsr` from `target`.
  };
  Action action;
  std::uint32_t change_count;
  abi::Address thread_pointer;
  abi::Address target;
  abi::Address stack;
  std::uint64_t values[2];
};

struct Report {
  enum class Event : std::uint32_t { kWaiting, kGateCall, kFault };
  Event event;
  int signal;            // Of a fault.
  std::uint64_t call;    // Of a gate call.
  abi::Address address;  // The arguments of a gate call, or what a fault touched.
};

struct Registers {
  gregset_t values;  // By REG_RAX and so on. They include the exception's number and error code.

  std::uint64_t operator[](int name) const { return values[name]; }
  void Set(int name, std::uint64_t value) { values[name] = static_cast<greg_t>(value); }
};

inline constexpr std::uint64_t kTrapFlag = 1 << 8;  // In REG_EFL.

// The start of an XSAVE area: the x87, SSE and AVX registers.
struct VectorState {
  std::uint8_t bytes[832];
};

// All that a call to the gate preserves.
struct alignas(64) Caller {
  VectorState vectors;
  std::uint64_t registers[7];  // %rbx, %rbp, %r12 to %r15, and %rsp.
};

inline constexpr std::uint32_t kMaxChanges = 800;

// How the contents of private pages pass between a sandbox and its node. It fits in a processor's own cache.
struct alignas(kPageBytes) Tray {
  static constexpr std::uint64_t kPages = 32;
  std::uint8_t contents[kPages * kPageBytes];
  std::uint8_t marks[kPages * kPageBytes];
  std::uint64_t lines[kPages];  // A bit for each line of 64 bytes whose contents and marks were both copied.
};

struct Control {
  Caller caller;  // During a gate call. entry.S knows that it comes first.
  Doorbell order_bell;
  Doorbell report_bell;
  bool hands_over;  // Reading the orders pipe tells the node by itself (HandOver). From the start.
  bool has_timer;   // From the first report.
  Order order;
  Report report;
  Registers registers;  // Of the latest fault.
  abi::Address on_syscall;
  Change changes[kMaxChanges];

  // For a Tracer.
  bool traced;  // From the start.
  bool step_on_return;
  VectorState vector_state;  // Goes with `registers`. Also after kShowVectorState.

  Tray tray;
};

// Parts of the scratch file that are not in use wait here, each at its offset. Moving a mapping keeps its page tables,
// and costs a seventh as much as making it anew. Like abi::kMonitor, it is no address that a bug is likely to make.
inline constexpr abi::Address kParking = 0x7dcb'a7c9'0000;

// A traced sandbox has room for a debugger's own code, and then its data, where no task has memory. That, and its
// marks, follow the Control in its file.
inline constexpr abi::Range kProbe = {0x3c7d'5a30'0000, 0x3c7d'5a30'0000 + 512 * abi::kMiB};
inline constexpr std::uint64_t kProbeCodeBytes = 64 << 10;
static_assert(kProbe.begin > abi::kHeap.end && kProbe.end + abi::kMarksOffset < abi::kMonitor.begin);

// The end of the address space on a host with four levels of page tables, less the page that Linux keeps back.
inline constexpr abi::Address kAddressLimit = 128 * abi::kTiB - 4096;

}  // namespace tine::monitor
