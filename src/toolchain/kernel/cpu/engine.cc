#include "toolchain/kernel/cpu/engine.h"

#include <optional>
#include "toolchain/kernel/cpu/code_cache.h"

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/cpu/fetch.h"
#include "toolchain/kernel/cpu/translator.h"
#include "toolchain/kernel/debug/attachment.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {
namespace {

using Exit = CodeCache::Exit;

void DropChangedCode() {
  if (ThisSpace().TakeChangeOfCode()) code_cache.Empty();
}

// The code for `pc`, which `exit` has asked for, and which it will now reach by itself.
Address Reach(Address pc, Exit exit) {
  DropChangedCode();
  if (code_cache.MakeRoom()) exit.kind = Exit::Kind::kInstruction;
  const Address known = code_cache.Find(pc);
  if (exit.kind == Exit::Kind::kNoLandingPad) {
    code_cache.StartLandingPad(pc);
    if (known != 0) code_cache.hot().Jump(known);
  }
  if (exit.kind == Exit::Kind::kStale) {
    Address first = known;
    Assembler(first).Jump(TranslateBlock(pc));
  }
  const Address code = known != 0 ? known : TranslateBlock(pc);
  if (exit.kind == Exit::Kind::kUntranslated) Assembler(exit.branch).DistanceTo(code);
  return code;
}

// Nothing, if translated code has left the cache only to be reached again.
std::optional<Stop> FindStop(Registers& registers, const HostFault& fault, Exit& exit) {
  if (fault.signal != 0) {
    code_cache.Unwind(registers);
    return Stop{Stop::Kind::kFault, fault};
  }
  exit = CodeCache::LastExit();
  registers.rip = exit.pc;
  if (exit.kind == Exit::Kind::kOutOfTicks) return Stop{Stop::Kind::kOutOfTicks};
  if (exit.kind == Exit::Kind::kInstruction) return Stop{Stop::Kind::kInstruction};
  // A fork has copied its parent's traps, or the debugger has left.
  if (exit.kind == Exit::Kind::kForDebugger && !IsAttachedToThisSpace()) code_cache.Empty();
  ThisSpace().OpenCode(registers.rip);
  return std::nullopt;
}

// If `may_leave`, it gives nothing once it has come to code that can run where it lies.
std::optional<Stop> RunTranslated(Registers& registers, bool may_leave) {
  for (Exit exit{.kind = Exit::Kind::kInstruction};;) {
    const HostFault fault = EnterCommand(registers, Reach(registers.rip, exit));
    if (const std::optional<Stop> stop = FindStop(registers, fault, exit)) return stop;
    if (may_leave && ThisSpace().opened_code().RunsInPlace(registers.rip)) return std::nullopt;
  }
}

// It stops for the debugger in the midst of a slice, and spends the ticks that RunTranslated would.
Stop RunAttached(Registers& registers) {
  const Watches& watches = TheAttachment().watches;
  bool writes_guarded_page = false;
  for (Exit exit{.kind = Exit::Kind::kInstruction};;) {
    const Address pc = registers.rip;
    const bool is_lone = std::exchange(writes_guarded_page, false) || StopBeforeInstruction();
    if (registers.rip != pc) exit.kind = Exit::Kind::kInstruction;
    if (is_lone) code_cache.MakeRoom();
    if (!is_lone) watches.SetGuarded(true);
    const Address code = is_lone ? TranslateLoneInstruction(registers.rip) : Reach(registers.rip, exit);
    const HostFault fault = EnterCommand(registers, code);
    if (!is_lone) watches.SetGuarded(false);
    const std::optional<Stop> stop = FindStop(registers, fault, exit);
    writes_guarded_page = !is_lone && fault.signal == SIGSEGV && watches.IsOnGuardedPage(fault.address);
    if (stop && !writes_guarded_page) return *stop;
  }
}

// Until the instruction at `rip` cannot run where it lies. True if it is for the kernel. Any other is left to the
// translator, which alone decides whether it faults, and how.
bool RunInPlace(Registers& registers) {
  for (const OpenedCode& code = ThisSpace().opened_code(); code.RunsInPlace(registers.rip);) {
    const HostFault fault = EnterCommand(registers, registers.rip);
    const auto* const bytes = reinterpret_cast<const std::uint8_t*>(registers.rip);
    if (fault.signal == abi::command::kInterruptSignal) {
      ThisSpace().OpenCode(registers.rip);
      return false;
    }
    if (fault.signal == SIGSYS && fault.address >= kUserEnd) {  // Linux has returned from its vsyscall page.
      registers[kRsp] -= sizeof(Address);
      registers.rip = fault.address;
      return true;
    }
    if (fault.signal == SIGSYS || fault.signal == SIGTRAP) {  // These come after their instructions.
      registers.rip -= fault.signal == SIGTRAP && (bytes[-1] == 0xcc || bytes[-1] == 0xf1) ? 1 : 2;
      return true;
    }
    if (code.IsOpen(registers.rip)) {
      const DecodedInstruction::Kind kind = Fetcher(registers.rip).At(registers.rip).kind;
      if (kind == DecodedInstruction::Kind::kCpuid && code.RunsInPlace(registers.rip) && *bytes != OpenedCode::kTrap &&
          fault.code == SI_KERNEL) {
        Crash("the sweep missed a cpuid at " + ThisSpace().Describe(registers.rip));
      }
      return code.RunsInPlace(registers.rip) && kind > DecodedInstruction::Kind::kPause;
    }
    ThisSpace().OpenCode(registers.rip);
  }
  return false;
}

// Each change of engine costs a signal, so a process that changes often stays in the cache for a while.
constexpr std::uint64_t kChangesBeforeStay = 1024;
constexpr std::uint64_t kTicksOfStay = 8 << 20;
// Code in the cache may already be linked to code that could run where it lies.
constexpr std::uint64_t kTicksOfVisit = 4096;
PER_PROCESS std::uint64_t changes = 0;
PER_PROCESS std::uint64_t ticks_to_stay = 0;

Stop RunAlone(Registers& registers) {
  while (!PauseIsWanted()) {
    ThisSpace().OpenCode(registers.rip);
    if (ticks_to_stay == 0 && ThisSpace().opened_code().RunsInPlace(registers.rip)) {
      if (RunInPlace(registers)) return {Stop::Kind::kInstruction};
      if (++changes % kChangesBeforeStay == 0) ticks_to_stay = kTicksOfStay;
    }
    const std::uint64_t allowed = cpu.ticks_left = std::max(ticks_to_stay, kTicksOfVisit);
    const std::optional<Stop> stop = RunTranslated(registers, /*may_leave=*/ticks_to_stay == 0);
    ticks_to_stay -= std::min(ticks_to_stay, allowed - cpu.ticks_left);
    if (stop && stop->kind != Stop::Kind::kOutOfTicks) return *stop;
  }
  return {Stop::Kind::kOutOfTicks};
}

}  // namespace

Stop RunCommand(Registers& registers, std::uint64_t* ticks_left) {
  DropChangedCode();
  const bool is_attached = IsAttachedToThisSpace();
  const bool must_translate = is_attached || (launch().options & abi::command::kTranslateOnly) != 0;
  if (ticks_left == nullptr && !must_translate) return RunAlone(registers);
  ThisSpace().OpenCode(registers.rip);
  cpu.ticks_left = ticks_left != nullptr ? *ticks_left : kTicksOfStay;
  const Stop stop = is_attached ? RunAttached(registers) : *RunTranslated(registers, /*may_leave=*/false);
  if (ticks_left != nullptr) *ticks_left = cpu.ticks_left;
  return stop;
}

}  // namespace tine::kernel
