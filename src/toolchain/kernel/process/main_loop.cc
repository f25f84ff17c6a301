#include "toolchain/kernel/process/main_loop.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/cpu/code_cache.h"
#include "toolchain/kernel/cpu/emulation.h"
#include "toolchain/kernel/cpu/engine.h"
#include "toolchain/kernel/cpu/fetch.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/dispatch.h"
#include "toolchain/kernel/process/loader.h"
#include "toolchain/kernel/process/pauses.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

using Kind = DecodedInstruction::Kind;

// Bits of a page fault's code.
constexpr std::uint64_t kPresent = 1, kRead = 0, kWrite = 2, kByUser = 4, kFetch = 16;

void RaiseBadAccess(Address address, std::uint64_t access) {
  const Region* const region = ThisSpace().Find(address);
  ThisThread().fault_error = access | kByUser | (region != nullptr && region->Allows(PROT_READ) ? kPresent : 0);
  if (region != nullptr && region->is_past_end && region->protection != PROT_NONE) {
    return RaiseFault(SIGBUS, BUS_ADRERR, address);
  }
  RaiseFault(SIGSEGV, region != nullptr ? SEGV_ACCERR : SEGV_MAPERR, address);
}

void OnFault(const HostFault& fault) {
  if (fault.signal != SIGSEGV && fault.signal != SIGBUS) {
    return RaiseFault(fault.signal, fault.code, ThisThread().registers.rip);
  }
  if (fault.code == SI_KERNEL) return RaiseFault(fault.signal, SI_KERNEL, 0);
  const Region* const region = ThisSpace().Find(fault.address);
  if (fault.signal == SIGBUS && region != nullptr && !region->is_past_end) MustSucceed(-1, "have more memory");
  RaiseBadAccess(fault.address, fault.is_write ? kWrite : kRead);
}

[[noreturn]] void FailAtInstruction(const DecodedInstruction& instruction, Address pc) {
  const std::string place = ThisSpace().Describe(pc);
  if (instruction.kind == Kind::k32Bit) FailAsUnsupported("went into 32-bit code at " + place);
  std::string bytes;
  for (std::size_t i = 0; i < 6; ++i) bytes += Hex(instruction.bytes[i], 2) + " ";
  FailTest(Text(ThisProcess().name, " reached an instruction that is beyond x86-64-v3 or depends on the processor (",
                bytes, "...) at ", place, "; build it with -march=x86-64-v3 or lower"));
}

// Linux's vsyscall page, which C libraries up to 2.21 call if there is no vDSO. False if `rip` is no entry of it.
bool CallFromFixedPage(Registers& registers) {
  constexpr Address kPage = 0xffff'ffff'ff60'0000, kSpacing = 1024;
  constexpr std::array kCalls = {SYS_gettimeofday, SYS_time, SYS_getcpu};
  const Address offset = registers.rip - kPage;
  if (offset % kSpacing != 0 || offset / kSpacing >= kCalls.size()) return false;
  const Result<Address> caller = User<Address>{registers[kRsp]}.Load();
  if (!caller) return false;
  registers[kRax] = kCalls[offset / kSpacing];
  registers[kRsp] += sizeof(Address);
  registers.rip = *caller;
  MakeCall();
  return true;
}

void OnInstruction(Registers& registers, bool counts_ticks) {
  const Fetcher fetcher(registers.rip);
  const DecodedInstruction instruction = fetcher.At(registers.rip);
  switch (instruction.kind) {
    case Kind::kSystemCall:
      if (IsDebugged() && !StopIfItPrints()) return;
      registers[kRcx] = registers.rip += instruction.length;
      registers[kR11] = 0x246;  // Linux gives the flags, of which some are undefined.
      return MakeCall();
    case Kind::kPause:
      registers.rip += instruction.length;
      if (!counts_ticks) return;
      SpendOnCall();
      return EndTurn();
    case Kind::kBreakpoint:
      registers.rip += instruction.length;
      return RaiseFault(SIGTRAP, SI_KERNEL, 0);
    case Kind::kUndefined:
      return RaiseFault(SIGILL, ILL_ILLOPN, registers.rip);
    case Kind::kPrivileged:
      return RaiseFault(SIGSEGV, SI_KERNEL, 0);
    case Kind::kCutShort:
      if (!CallFromFixedPage(registers)) RaiseBadAccess(fetcher.end(), kFetch);
      return;
    case Kind::k32Bit:
    case Kind::kRefused:
      FailAtInstruction(instruction, registers.rip);
    default:
      break;
  }
  if (instruction.needs_check_of_count && (registers[kRcx] & 31) > 16) {
    FailTest(Text(ThisProcess().name, " shifted 16 bits by more than 16 with shld or shrd at ",
                  ThisSpace().Describe(registers.rip), ", whose result depends on the processor"));
  }
  if (instruction.kind < Kind::kSystemCall) return code_cache.Empty();  // It was not there when it was translated.
  if (const auto done = Emulate(instruction, registers); !done) {
    const bool stores = instruction.kind == Kind::kXsave || instruction.kind == Kind::kFxsave ||
                        instruction.kind == Kind::kPushFlags || instruction.kind == Kind::kStoreX87Environment;
    done.error() == 0 ? RaiseFault(SIGSEGV, SI_KERNEL, 0) : RaiseBadAccess(done.error(), stores ? kWrite : kRead);
  }
}

void RunThread(Thread& thread) {
  const bool must_count = launch().max_ticks != abi::command::kNoLimit || HasMadeLastCall() || !IsAlone();
  const std::uint64_t allowed =
      std::min(TicksLeftInSlice(), must_count ? launch().max_ticks - tally.ticks : TicksToCount());
  const bool counts_ticks = allowed > 0;
  if (!counts_ticks) SpendOnUncountedWork();
  std::uint64_t left = allowed;
  const Stop stop = RunCommand(thread.registers, counts_ticks ? &left : nullptr);
  SpendTicks(allowed - left);
  if (stop.kind == Stop::Kind::kFault) OnFault(stop.fault);
  if (stop.kind == Stop::Kind::kInstruction) OnInstruction(thread.registers, counts_ticks);
  if (IsDebugged() && stop.kind != Stop::Kind::kFault) StopIfSteppedAlone();
}

// A thread that is alone may stop anywhere, for a pause. So nothing may be left to do by the time that one is run.
void Step() {
  EndIfAtLimit();
  if (PauseIsWanted() && this_space != nullptr) Pause();
  Schedule();
  Thread& thread = ThisThread();
  if (thread.process->space.get() != this_space) return PassTurn(*thread.process->space);
  if (thread.process->next_program) LoadNextProgram();
  if (IsDebugged()) StopIfProcessIsNew();
  if (TakeUnhandledSignals(thread)) return;
  if (thread.call.is_repeated) return MakeCall();
  if (const int signal = NextHandledSignal(thread)) return StartHandler(thread, signal);
  if (!thread.mask_after_call) return RunThread(thread);
  thread.mask = *std::exchange(thread.mask_after_call, std::nullopt);
}

}  // namespace

void RunMainLoop() {
  for (;;) Step();
}

}  // namespace tine::kernel
