#include "toolchain/kernel/cpu/engine.h"

#include "toolchain/kernel/cpu/code_cache.h"
#include "toolchain/kernel/cpu/translator.h"
#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {
namespace {

using Exit = CodeCache::Exit;

// The code for `pc`, which `exit` has asked for, and which it will now reach by itself.
Address Reach(Address pc, Exit exit) {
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

Stop RunTranslated(Registers& registers) {
  for (Exit exit{.kind = Exit::Kind::kInstruction};;) {
    const HostFault fault = EnterCommand(registers, Reach(registers.rip, exit));
    if (fault.signal != 0) {
      code_cache.Unwind(registers);
      return {Stop::Kind::kFault, fault};
    }
    exit = CodeCache::LastExit();
    registers.rip = exit.pc;
    if (exit.kind == Exit::Kind::kOutOfTicks) return {Stop::Kind::kOutOfTicks};
    if (exit.kind == Exit::Kind::kInstruction) return {Stop::Kind::kInstruction};
  }
}

}  // namespace

Stop RunCommand(Registers& registers, std::uint64_t* ticks_left) {
  if (ThisSpace().TakeChangeOfCode()) code_cache.Empty();
  cpu.ticks_left = ticks_left != nullptr ? *ticks_left : ~std::uint64_t{0};
  const Stop stop = RunTranslated(registers);
  if (ticks_left != nullptr) *ticks_left = cpu.ticks_left;
  return stop;
}

}  // namespace tine::kernel
