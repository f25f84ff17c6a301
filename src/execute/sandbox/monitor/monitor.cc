#include "execute/sandbox/monitor/monitor.h"

#include <asm/prctl.h>
#include <sys/prctl.h>
#include <sys/uio.h>

namespace tine::monitor {
namespace {

constexpr abi::Address kVsyscallPage = 0xffff'ffff'ff60'0000;
constexpr std::uint16_t kX87ConditionBits = 0x4700;

static_assert(__builtin_offsetof(Control, caller) == 0 && __builtin_offsetof(Caller, registers) == 832 &&
              sizeof(Caller) == 896);  // As entry.S has them.

abi::Address thread_pointer = 0;
Listener listener;
bool is_tray_open = true;

void SetThreadPointer(abi::Address address) {
  if (address != thread_pointer) Syscall(SYS_arch_prctl, ARCH_SET_FS, address);
  thread_pointer = address;
}

void RingAndWait() {
  char byte = 0;
  if (control.report_bell.Ring()) Syscall(SYS_write, kReportsPipe, &byte, 1);
  const auto sleep = [&] { return Syscall(SYS_read, kOrdersPipe, &byte, 1) == 1; };
  if (!(control.hands_over ? sleep() : listener.Wait(control.order_bell, sleep))) Quit(Exit::kNodeGone);
}

void CopyRegisters(gregset_t& to, const gregset_t& from) {
  for (int i = 0; i < NGREG; ++i) to[i] = from[i];
}

void CopyVectorState(void* to, const void* from) { __builtin_memcpy_inline(to, from, sizeof(VectorState)); }

auto StandInFor(Order::Action action) -> void (*)() {
  using enum Order::Action;
  if (action == kStoreX87Environment) return StoreX87Environment;
  if (action == kStoreX87Status) return StoreX87Status;
  if (action == kLoadX87Status) return LoadX87Status;
  if (action == kLoadMxcsr) return LoadMxcsr;
  if (action == kRemainder) return Remainder;
  return action == kNearestRemainder ? NearestRemainder : nullptr;
}

void Copy(abi::Address to, abi::Address from, std::uint64_t size_bytes) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size_bytes) : : "memory");
}

void Clear(abi::Address at, std::uint64_t size_bytes) {
  asm volatile("rep stosb" : "+D"(at), "+c"(size_bytes) : "a"(0) : "memory");
}

long SetOpen(abi::Address at, std::uint64_t size_bytes, bool open) {
  return Syscall(SYS_mprotect, at, size_bytes, open ? PROT_READ | PROT_WRITE : PROT_NONE);
}

// It holds what earlier tasks wrote, so it is closed while the program runs.
void SetTrayOpen(bool open) {
  if (is_tray_open == open) return;
  is_tray_open = open;
  if (SetOpen(reinterpret_cast<abi::Address>(&control.tray), sizeof control.tray, open) < 0) Quit(Exit::kCannotMap);
}

constexpr std::uint64_t kLineBytes = 64;
using Line = std::uint64_t[kLineBytes / 8];

bool IsZero(const Line& line) {
  return (line[0] | line[1] | line[2] | line[3] | line[4] | line[5] | line[6] | line[7]) == 0;
}

// The pages are cold, and far apart. So it prefetches the `next` as it goes.
void CopyToTray(const Change& change, abi::Address next) {
  const bool is_whole = change.kind == Change::Kind::kCopyToTray;
  const abi::Address page = change.range.begin;
  std::uint64_t copied = 0;
  SetTrayOpen(true);
  for (std::uint64_t at = 0; at < kPageBytes; at += kLineBytes) {
    asm volatile("prefetcht1 (%0); prefetcht1 %%gs:(%0)" : : "r"(next + at));
    const Line& contents = *reinterpret_cast<const Line*>(page + at);
    const Line& marks = *reinterpret_cast<const Line*>(page + at + abi::kMarksOffset);
    if (IsZero(marks) && (is_whole || IsZero(contents))) continue;
    __builtin_memcpy_inline(&control.tray.marks[change.offset + at], marks, kLineBytes);
    if (!is_whole) __builtin_memcpy_inline(&control.tray.contents[change.offset + at], contents, kLineBytes);
    copied |= 1ULL << at / kLineBytes;
  }
  if (is_whole) Copy(reinterpret_cast<abi::Address>(&control.tray.contents[change.offset]), page, kPageBytes);
  control.tray.lines[change.offset / kPageBytes] = copied;
}

// Carries out the first few changes, which are of this kind, and returns how many. Together they share one flush of
// the TLB, which is most of the cost.
std::uint32_t DropCopies(const Change* changes, std::uint32_t most) {
  constexpr std::uint32_t kMostAtOnce = 256;
  static iovec ranges[kMostAtOnce];
  std::uint32_t count = 0;
  long total_bytes = 0;
  for (; count < most && count < kMostAtOnce && changes[count].kind == Change::Kind::kDropCopies; ++count) {
    ranges[count] = {reinterpret_cast<void*>(changes[count].range.begin), changes[count].range.size()};
    total_bytes += static_cast<long>(ranges[count].iov_len);
  }
  if (Syscall(SYS_process_madvise, kThisProcess, ranges, count, MADV_DONTNEED) != total_bytes) {
    for (std::uint32_t i = 0; i < count; ++i) {
      if (Syscall(SYS_madvise, ranges[i].iov_base, ranges[i].iov_len, MADV_DONTNEED) < 0) Quit(Exit::kCannotMap);
    }
  }
  Clear(reinterpret_cast<abi::Address>(ranges), count * sizeof(iovec));
  return count;
}

long MoveScratch(abi::Address from, abi::Address to, std::uint64_t size_bytes, std::uint64_t offset) {
  if (Syscall(SYS_mremap, from, size_bytes, size_bytes, kMoveFlags, to) >= 0) return 0;
  // Before 6.17, Linux moves only one mapping at a time.
  const auto [protection, flags, file] = ArgumentsFor(Change::Kind::kScratch);
  if (Syscall(SYS_munmap, from, size_bytes) < 0) return -1;
  return Syscall(SYS_mmap, to, size_bytes, protection, flags, file, offset);
}

long CopyFromArena(abi::Range range, std::uint64_t offset) {
  for (std::uint64_t done = 0; done < range.size();) {
    const long count = Syscall(SYS_pread64, kArenaFile, range.begin + done, range.size() - done, offset + done);
    if (count <= 0) return -1;
    done += count;
  }
  return 0;
}

long Make(const Change& change) {
  const auto& [kind, range, offset, source] = change;
  const auto [protection, flags, file] = ArgumentsFor(kind);
  switch (kind) {
    case Change::Kind::kUnmap:
      return Syscall(SYS_munmap, range.begin, range.size());
    case Change::Kind::kProtect:
      return Syscall(SYS_mprotect, range.begin, range.size(), protection);
    case Change::Kind::kClose:
      return Syscall(SYS_mprotect, range.begin, range.size(), PROT_NONE);
    case Change::Kind::kUnprotect:
      return SetOpen(range.begin, range.size(), true);
    case Change::Kind::kPrivateZeros:
      if (Syscall(SYS_mmap, range.begin, range.size(), protection, flags, file) < 0) return -1;
      Syscall(SYS_madvise, range.begin, range.size(), MADV_NOHUGEPAGE);  // It fails if the kernel has none.
      return 0;
    case Change::Kind::kSetTimer: {
      const timespec period = {0, static_cast<long>(offset)};
      const itimerspec setting = {period, period};
      return Syscall(SYS_timer_settime, kTimer, TIMER_ABSTIME, &setting);  // So the first is due at once.
    }
    case Change::Kind::kPark:
      if (MoveScratch(range.begin, kParking + offset, range.size(), offset) < 0) return -1;
      return SetOpen(kParking + offset, range.size(), false);  // Keeps wild pointers out.
    case Change::Kind::kUnpark:
    case Change::Kind::kMove: {
      const abi::Address from = kind == Change::Kind::kMove ? source : kParking + offset;
      if (MoveScratch(from, range.begin, range.size(), offset) < 0) return -1;
      return SetOpen(range.begin, range.size(), true);
    }
    case Change::Kind::kHide:
      return Syscall(SYS_prctl, PR_SET_DUMPABLE, 0);
    case Change::Kind::kClear:
      Clear(range.begin, range.size());
      return 0;
    case Change::Kind::kCopyFromArena:
      return CopyFromArena(range, offset);
    case Change::Kind::kRestoreFromTray:
      SetTrayOpen(true);
      Copy(range.begin, reinterpret_cast<abi::Address>(&control.tray.contents[offset]), range.size());
      Clear(range.begin + abi::kMarksOffset, range.size());
      return 0;
    default:
      return Syscall(SYS_mmap, range.begin, range.size(), protection, flags, file, offset);
  }
}

void ClearRegisters() {
  if (!control.traced) Clear(reinterpret_cast<abi::Address>(&control.registers), sizeof control.registers);
}

bool IsBetween(greg_t address, auto* begin, auto* end) {
  return reinterpret_cast<greg_t>(begin) <= address && address < reinterpret_cast<greg_t>(end);
}

greg_t WayToResume(const char* frame) {
  constexpr greg_t kInstructionBytes = 11;
  const greg_t entry = reinterpret_cast<greg_t>(ResumeWiped) - (signal_stack_top - frame) / 8 * kInstructionBytes;
  return entry > reinterpret_cast<greg_t>(Resume) ? entry : reinterpret_cast<greg_t>(Resume);
}

Order ReportFault(void* vector_state) {
  Order order{};
  order.action = Order::Action::kShowVectorState;
  if (!control.traced) order = ReportAndWait(Report::Event::kFault);
  while (order.action == Order::Action::kShowVectorState) {
    CopyVectorState(&control.vector_state, vector_state);
    order = ReportAndWait(Report::Event::kFault);
    CopyVectorState(vector_state, &control.vector_state);
    if (!control.traced) Clear(reinterpret_cast<abi::Address>(&control.vector_state), sizeof(VectorState));
  }
  return order;
}

void Handle(int signal, const siginfo_t& info, mcontext_t& machine) {
  gregset_t& registers = machine.gregs;
  if (signal == SIGINT || signal == SIGPROF) {
    if (abi::kMonitor.Contains(registers[REG_RIP])) return;
  } else if (info.si_code <= 0) {
    Quit(Exit::kSignalled);  // Sent by a process, so it is not the program's doing.
  }

  if (signal == SIGSYS) {
    const auto after_call = reinterpret_cast<greg_t>(info.si_call_addr);
    if (static_cast<abi::Address>(after_call) < kVsyscallPage) {
      registers[REG_RCX] = after_call;
      registers[REG_R11] = 0;
      registers[REG_RIP] = static_cast<greg_t>(control.on_syscall);
      return;
    }
    // Some kernels emulate a call to that page, and have already returned from it. On the others it faults.
    registers[REG_RIP] = after_call;
  }

  control.report.signal = signal;
  control.report.address = reinterpret_cast<abi::Address>(info.si_addr);
  CopyRegisters(control.registers.values, registers);
  const Order order = ReportFault(machine.fpregs);
  CopyRegisters(registers, control.registers.values);
  ClearRegisters();
  if (const auto code = StandInFor(order.action)) {
    if (code != LoadMxcsr) machine.fpregs->swd &= ~kX87ConditionBits;
    stand_in = {order.target, static_cast<abi::Address>(registers[REG_RIP])};
    registers[REG_RIP] = reinterpret_cast<greg_t>(code);
  }
}

}  // namespace

void MakeChanges() {
  const std::uint32_t count = control.order.change_count;
  for (std::uint32_t i = 0; i < count;) {
    const Change& change = control.changes[i];
    if (change.kind == Change::Kind::kDropCopies) {
      i += DropCopies(&change, count - i);
    } else if (change.kind == Change::Kind::kCopyToTray || change.kind == Change::Kind::kCopyLinesToTray) {
      CopyToTray(change, ++i < count ? control.changes[i].range.begin : change.range.begin);
    } else if (Make(control.changes[i++]) < 0) {
      Quit(Exit::kCannotMap);
    }
  }
  Clear(reinterpret_cast<abi::Address>(control.changes), count * sizeof(Change));
  control.order.change_count = 0;
}

Order ReportAndWait(Report::Event event) {
  do {
    control.report.event = event;
    RingAndWait();
    MakeChanges();
    event = Report::Event::kWaiting;
  } while (control.order.action == Order::Action::kWait);
  const Order order = control.order;
  // A wild load can land here, so leave nothing that depends on the host or on earlier stops.
  control.order = {};
  control.report = {};
  SetTrayOpen(false);
  if (control.hands_over) control.report_bell.ringer_cpu.store(0, std::memory_order_relaxed);
  SetThreadPointer(order.thread_pointer);
  if (order.action == Order::Action::kReturnToCaller) {
    ClearRegisters();
    ReturnToCaller(order.values[0]);
  }
  Clear(reinterpret_cast<abi::Address>(&control.caller), sizeof control.caller);
  if (order.action != Order::Action::kEnter) return order;
  ClearRegisters();
  EnterProgram(order.values[0], order.values[1], order.target, order.stack);
}

GateExit OnGateCall(std::uint64_t call, abi::Address arguments) {
  control.report.call = call;
  control.report.address = arguments;
  const Order order = ReportAndWait(Report::Event::kGateCall);
  return_flags = (return_flags & ~kTrapFlag) | (control.step_on_return ? kTrapFlag : 0);
  return {order.values[0], order.action == Order::Action::kTrapInGate};
}

void OnSignal(int signal, siginfo_t* info, void* context) {
  mcontext_t& machine = static_cast<ucontext_t*>(context)->uc_mcontext;
  greg_t& next = machine.gregs[REG_RIP];
  const bool is_nested = IsBetween(machine.gregs[REG_RSP], signal_stack, signal_stack_top);
  if (IsBetween(next, Resume, ResumeEnd)) next = static_cast<greg_t>(resume_at);
  if (IsBetween(next, ReturnFromSignal, ReturnFromSignalEnd)) next = reinterpret_cast<greg_t>(ReturnFromSignal);
  Handle(signal, *info, machine);
  if (is_nested) {
    signals_have_nested = true;
  } else if (!control.traced) {  // A debugger would step through it.
    resume_at = next;
    next = WayToResume(static_cast<char*>(context) - sizeof(abi::Address));
  }
}

}  // namespace tine::monitor
