// A fault as a hostile program might report it in its control page.

#include "choices.h"
#include "execute/program/testing/specimen.h"
#include "execute/sandbox/emulation.h"
#include "target.h"

namespace tine::fuzz {

void Try(ByteView input) {
  Choices choices(input);
  const Program& program = *Specimen();
  Fault fault = {static_cast<int>(choices.Below(32)), choices.Number()};
  const std::span<const Segment> segments = program.segments();
  const Segment& segment = choices.OneOf(segments);
  const abi::Address near_code = segment.range.begin + choices.Below(segment.bytes.size() + 32);
  const abi::Address instruction = choices.OneIn(4) ? choices.Number() : near_code;
  const std::uint64_t exception = choices.Below(32);
  for (int name = 0; name < NGREG; ++name) fault.registers.Set(name, choices.Number());
  fault.registers.Set(REG_RIP, instruction);
  fault.registers.Set(REG_TRAPNO, exception);
  if (!Emulate(program, choices.Number(), fault)) std::ignore = Diagnose(program, fault);
}

}  // namespace tine::fuzz
