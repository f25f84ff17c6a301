// The kernel's decoder, against Zydis and the rules that a bench's instructions follow.

#include <fmt/ranges.h>

#include "base/check.h"
#include "base/hash.h"
#include "execute/program/double_shift.h"
#include "target.h"
#include "toolchain/kernel/cpu/usual_lengths.h"

namespace tine::fuzz {
namespace {

using Ours = kernel::DecodedInstruction::Kind;
using Theirs = Instruction::Kind;
using Flow = Instruction::Flow;

bool IsFlowOf(Ours kind, Flow flow) {
  switch (flow) {
    case Flow::kJump:
      return kind == Ours::kJump;
    case Flow::kConditionalJump:
      return kind == Ours::kJumpIf || kind == Ours::kLoop;
    case Flow::kIndirectJump:
      return kind == Ours::kIndirectJump;
    case Flow::kCall:
      return kind == Ours::kCall || kind == Ours::kIndirectCall;
    case Flow::kReturn:
      return kind == Ours::kReturn;
    case Flow::kStop:
      return kind == Ours::kUndefined || kind == Ours::kBreakpoint;
    case Flow::kOnward:
      return kind == Ours::kPlain || kind == Ours::kSystemCall || kind == Ours::kPause;
  }
  return false;
}

bool Agree(ByteView code) {
  const kernel::DecodedInstruction ours = kernel::Decode(code);
  const Instruction theirs = AsDefinedDoubleShift(code, ours.needs_check_of_count).value_or(Instruction::Decode(code));
  if (theirs.mnemonic == 0) return true;  // No processor runs it, so a copy of it faults too.
  // A wrong length for these only leaves a function to the translator: AMD's own sets, and moves to control registers.
  const bool is_rare =
      ours.map == 0
          ? ours.opcode == 0x8f || ours.is_vex || ours.has_operand_size
          : ours.map > 6 || (ours.map == 1 && ours.opcode >> 4 == 8) ||
                (ours.map == 1 && !ours.is_vex &&
                 (ours.opcode == 0x0f || ours.opcode == 0x78 || (ours.opcode & 0xfc) == 0x20 || ours.opcode >> 4 == 8));
  if (ours.length != theirs.length && (ours.kind != Ours::kRefused || !is_rare)) return false;
  if (ours.map == 1 && ours.opcode == 0x0d && !ours.has_memory_operand())
    return ours.kind >= Ours::kBreakpoint;  // AMD faults.
  if (ours.kind >= Ours::kBreakpoint) return !theirs.runs_natively() || theirs.flow == Flow::kStop || ours.has_gs;
  if (theirs.operand_distance && ours.modrm_at != 0 &&
      (!ours.is_relative_to_rip() || ours.displacement != *theirs.operand_distance)) {
    return false;
  }
  switch (theirs.kind) {
    case Theirs::kBranch:
      return IsFlowOf(ours.kind, theirs.flow) && theirs.target_distance.value_or(ours.immediate) == ours.immediate;
    case Theirs::kNative:
      return IsFlowOf(ours.kind, theirs.flow);
    // What these show is an undefined flag, or a reserved bit.
    case Theirs::kPartialRemainder:
    case Theirs::kNearestPartialRemainder:
    case Theirs::kLoadMxcsr:
      return ours.kind == Ours::kPlain;
    default:
      return ours.kind > Ours::kPause || theirs.name() == "lahf";
  }
}

}  // namespace

void Try(ByteView given) {
  // Only one preset has the coverage that leads a fuzzer to every opcode, so some random bytes follow.
  Bytes bytes = ToBytes(given);
  for (int i = 0; i < 8; ++i) Append(bytes, HashBytes(bytes).bytes);
  const ByteView input = bytes;
  // Random bytes seldom have an escape, or a VEX prefix for a map that exists.
  constexpr std::string_view kStarts[] = {
      "",     "\x0f",     "\x66\x0f", "\xf3\x0f", "\xf2\x0f", "\x66\x0f\x38", "\x66\x0f\x3a", "\x0f\x38",
      "\xc5", "\xc4\xe1", "\xc4\x62", "\xc4\xe3", "\x66\x48", "\x62\xf1",     "\x62\xf3"};
  for (std::size_t at = 0; at + kernel::DecodedInstruction::kMostBytes <= input.size(); ++at) {
    for (const std::string_view start : kStarts) {
      Bytes code = ToBytes(AsBytes(start));
      Append(code, input.subspan(at, kernel::DecodedInstruction::kMostBytes));
      if (!Agree(code)) fmt::print(stderr, "{:02x} {}\n", fmt::join(code, " "), Instruction::Decode(code).name());
      CHECK(Agree(code));
      const kernel::DecodedInstruction whole = kernel::Decode(code);
      static kernel::UsualLengths usual_lengths;
      code.resize(std::max(code.size(), kernel::UsualLengths::kLookedAtBytes));
      const std::size_t length = usual_lengths.Of(code.data());
      CHECK(length == 0 || (length == whole.length && whole.kind < Ours::kSystemCall));
      if (whole.kind < Ours::kBreakpoint)
        CHECK(kernel::Decode(ByteView(code).first(whole.length - 1)).kind == Ours::kCutShort);
    }
  }
}

}  // namespace tine::fuzz
