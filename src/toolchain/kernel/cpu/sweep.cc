#include "toolchain/kernel/cpu/sweep.h"

#include <algorithm>
#include <vector>
#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/cpu/decoder.h"
#include "toolchain/kernel/cpu/function_table.h"
#include "toolchain/kernel/cpu/usual_lengths.h"

namespace tine::kernel {
namespace {

using Kind = DecodedInstruction::Kind;
using Code = std::span<const std::uint8_t>;

constinit UsualLengths usual_lengths;

// The rest raise a signal by themselves, or do nothing in a thread that is alone.
bool MustTrap(Kind kind) {
  const bool reads_clock = kind == Kind::kRdtsc || kind == Kind::kRdtscp;
  return (kind >= Kind::kCpuid && kind <= Kind::kTranscendental && !reads_clock) || kind >= Kind::k32Bit;
}

bool MayNotRunInPlace(const DecodedInstruction& instruction) {
  return MustTrap(instruction.kind) || instruction.needs_check_of_count;
}

bool MayNotReturn(Kind kind) { return kind == Kind::kCall || kind == Kind::kIndirectCall || kind == Kind::kSystemCall; }

// For bytes that may be anything. Most kinds are too common in data to be looked for there, and only assembly that
// ignores `cpuid` would run them.
bool MayShowHost(Code code) {
  if (code[0] == 0x62 && code.size() > 2)
    return (code[1] & 0x0c) == 0 && (code[1] & 3) != 0 && (code[2] & 4) != 0;  // AVX-512.
  if (code[0] != 0x0f && code[0] != 0xd9 && code[0] != 0xc4 && code[0] != 0xc5) return false;
  const Kind kind = Decode(code).kind;
  return MustTrap(kind) && kind < Kind::k32Bit;
}

// From the end of an instruction with no prefix to where it branches; zero if it is no direct branch.
std::int64_t BranchDistance(const std::uint8_t* code, std::size_t length) {
  const bool is_short = (code[0] & 0xf0) == 0x70 || code[0] == 0xeb;
  const bool is_long = (code[0] & 0xfe) == 0xe8 || (code[0] == 0x0f && (code[1] & 0xf0) == 0x80);
  std::int32_t far = 0;
  std::memcpy(&far, code + (is_long ? length - sizeof far : 0), sizeof far);
  return is_short ? static_cast<std::int8_t>(code[1]) : is_long ? far : 0;
}

bool BranchesDirectly(Kind kind) { return kind >= Kind::kJumpIf && kind <= Kind::kCall; }

// What is known of each byte of one function. Places are distances from its start.
class FunctionMap {
 public:
  // Decodes it straight through. False if that does not end where it should.
  bool Decode(Code code, std::uint64_t size) {
    code_ = code;
    size_ = size;
    marks_.assign(size + 1, 0);
    suspects_.clear();
    std::uint64_t at = 0;
    while (at < size) {
      marks_[at] |= kStart;
      std::size_t length = at + UsualLengths::kLookedAtBytes <= code.size() ? usual_lengths.Of(&code[at]) : 0;
      std::int64_t distance = 0;
      if (length != 0) {
        distance = BranchDistance(&code[at], length);
      } else {
        const DecodedInstruction instruction = At(at);
        if (instruction.kind == Kind::kCutShort) return false;
        if (MayNotRunInPlace(instruction)) suspects_.push_back(at);
        length = instruction.length;
        distance = BranchesDirectly(instruction.kind) ? instruction.immediate : 0;
      }
      at += length;
      marks_[std::min(at + distance, size)] |= kTarget;
    }
    marks_[size] = 0;
    return at == size;
  }

  // Whether each of its branches leads to the start of an instruction of that decoding. Data puts a decoding out of
  // step, though it falls back into step within a few instructions.
  bool IsInStep() const { return std::ranges::count(marks_, kTarget) == 0; }
  // The instructions of that decoding that may not run where they lie.
  const std::vector<std::uint64_t>& suspects() const { return suspects_; }

  // Marks what its branches lead to from its start. Data may follow a call, so it goes past one only if told to.
  void Follow(bool passes_calls) {
    for (std::uint8_t& mark : marks_) mark &= ~kReached;
    for (std::vector<std::uint64_t> pending = {0}; !pending.empty();) {
      std::uint64_t at = pending.back();
      pending.pop_back();
      int last_condition = -1;
      for (bool goes_on = true; goes_on && at < size_ && !IsReached(at);) {
        const DecodedInstruction instruction = At(at);
        if (instruction.kind == Kind::kCutShort) break;
        marks_[at] |= kReached;
        at += instruction.length;
        if (BranchesDirectly(instruction.kind)) pending.push_back(at + instruction.immediate);
        const int condition = instruction.kind == Kind::kJumpIf ? instruction.opcode & 15 : -1;
        const bool has_taken_both = condition >= 0 && last_condition == (condition ^ 1);
        last_condition = condition;
        goes_on = !has_taken_both && GoesOn(instruction.kind, passes_calls);
      }
    }
  }
  bool IsReached(std::uint64_t at) const { return (marks_[at] & kReached) != 0; }

  // Whether it reads its own bytes, or takes the address of one.
  bool NamesItself() const {
    for (std::uint64_t at = 0; at < size_; ++at) {
      if ((marks_[at] & kStart) == 0) continue;
      const DecodedInstruction instruction = At(at);
      if (instruction.is_relative_to_rip() && at + instruction.length + instruction.displacement < size_) return true;
    }
    return false;
  }

  DecodedInstruction At(std::uint64_t at) const { return kernel::Decode(code_.subspan(at)); }

 private:
  static constexpr std::uint8_t kStart = 1, kTarget = 2, kReached = 4;

  static bool GoesOn(Kind kind, bool passes_calls) {
    if (MayNotReturn(kind)) return passes_calls;
    const bool faults = kind >= Kind::kBreakpoint && kind < Kind::kRefused;
    return !faults && kind != Kind::kJump && kind != Kind::kReturn && kind != Kind::kIndirectJump;
  }

  Code code_;
  std::uint64_t size_ = 0;
  std::vector<std::uint8_t> marks_;  // The last stands for all that is outside.
  std::vector<std::uint64_t> suspects_;
};

class Sweeper {
 public:
  Sweeper(Contents& file, std::uint64_t offset)
      : file_(file), begin_(offset), end_(std::min(offset + kSweepBytes, file_.size())) {}

  SweptChunk Run() && {
    const FunctionTable table(file_);
    if (table.size() == 0 || begin_ >= end_) return {.doubtful_pages = 0xffff};
    std::uint64_t index = table.IndexAt(begin_);
    std::uint64_t known_end = 0;  // Of the last function that was decoded.
    for (; index < table.size() && table.Start(index) < end_; ++index) {
      const std::uint64_t start = table.Start(index), size = table.Size(index);
      if (size == 0 || start < known_end || !function_.Decode(Read(start, size), size)) continue;
      function_.IsInStep() ? SweepPlainFunction(start, size) : SweepTangledFunction(start, size);
      SweepGap(known_end, start, /*is_among_functions=*/known_end != 0);
      known_end = start + size;
    }
    SweepGap(known_end, end_, /*is_among_functions=*/known_end != 0 && index < table.size());
    return std::move(swept_);
  }

 private:
  // With what follows, for the last instruction to run into.
  Code Read(std::uint64_t offset, std::uint64_t size) const {
    return file_.Bytes(offset, size + DecodedInstruction::kMostBytes + 1);
  }
  bool IsInChunk(std::uint64_t offset) const { return offset >= begin_ && offset < end_; }
  void Doubt(std::uint64_t offset) {
    if (IsInChunk(offset)) swept_.doubtful_pages |= PageOf(offset);
  }
  std::uint16_t PageOf(std::uint64_t offset) const { return 1 << (offset - begin_) / kPageBytes; }

  void SweepPlainFunction(std::uint64_t start, std::uint64_t size) {
    const auto is_wanted = [&](std::uint64_t at) { return IsInChunk(start + at); };
    if (std::ranges::none_of(function_.suspects(), is_wanted)) return;
    const bool may_trap = !function_.NamesItself();
    if (may_trap) function_.Follow(/*passes_calls=*/false);
    std::vector<std::uint64_t> unsure;
    for (const std::uint64_t at : function_.suspects()) {
      if (!function_.IsReached(at)) {
        unsure.push_back(at);
      } else {
        MustTrap(function_.At(at).kind) ? Trap(start, at) : Doubt(start + at);
      }
    }
    if (!unsure.empty() && may_trap && IsInChunk(start) && IsInChunk(start + size - 1)) Guard(start, size, unsure);
    for (const std::uint64_t at : unsure) Doubt(start + at);
  }

  // Takes from `unsure` those that only a return from a call leads to. Their pages may hold other functions that are
  // hot, so they are in doubt only once one of the first calls is made.
  void Guard(std::uint64_t start, std::uint64_t size, std::vector<std::uint64_t>& unsure) {
    std::vector<std::uint64_t> calls;
    std::uint16_t pages = 0;
    for (std::uint64_t at = 0; at < size; ++at) {
      if (function_.IsReached(at) && MayNotReturn(function_.At(at).kind)) calls.push_back(at);
    }
    function_.Follow(/*passes_calls=*/true);
    for (const std::uint64_t at : unsure) pages |= function_.IsReached(at) ? PageOf(start + at) : 0;
    if (std::erase_if(unsure, [&](std::uint64_t at) { return function_.IsReached(at); }) == 0) return;
    for (const std::uint64_t at : calls) {
      Trap(start, at);
      swept_.guards[start + at - begin_] = pages | PageOf(start + at);
    }
  }

  void Trap(std::uint64_t start, std::uint64_t at) {
    if (IsInChunk(start + at)) swept_.traps[start + at - begin_] = function_.At(at).bytes[0];
  }

  // It has data, or instructions that share bytes. What its branches do not reach is as a gap.
  void SweepTangledFunction(std::uint64_t start, std::uint64_t size) {
    function_.Follow(/*passes_calls=*/true);
    std::uint64_t reached_end = 0;
    for (std::uint64_t at = 0; at < size; ++at) {
      if (!function_.IsReached(at)) continue;
      SweepGap(start + reached_end, start + at, /*is_among_functions=*/true);
      const DecodedInstruction instruction = function_.At(at);
      if (MayNotRunInPlace(instruction)) Doubt(start + at);
      reached_end = std::max(reached_end, at + instruction.length);
    }
    SweepGap(start + reached_end, start + size, /*is_among_functions=*/true);
  }

  // What lies among functions is most likely code too, so it is also decoded in step from its start.
  void SweepGap(std::uint64_t from, std::uint64_t to, bool is_among_functions) {
    if (!is_among_functions) from = std::max(from, begin_);
    if (from >= to || to <= begin_) return;
    const std::span code = Read(from, to - from);
    std::uint64_t next_in_step = is_among_functions ? from : to;
    for (std::uint64_t at = from; at < to; ++at) {
      const std::span rest = code.subspan(at - from);
      bool is_doubtful = IsInChunk(at) && MayShowHost(rest);
      if (at == next_in_step) {
        const DecodedInstruction instruction = Decode(rest);
        is_doubtful |= MayNotRunInPlace(instruction);
        next_in_step += instruction.length;
      }
      if (is_doubtful) Doubt(at);
    }
  }

  const FileView file_;
  const std::uint64_t begin_, end_;
  FunctionMap function_;
  SweptChunk swept_;
};

}  // namespace

std::shared_ptr<const SweptChunk> Sweep(Contents& file, std::uint64_t offset) {
  std::shared_ptr<const SweptChunk>& swept = file.swept_chunks()[offset];
  if (!swept) swept = std::make_shared<SweptChunk>(Sweeper(file, offset).Run());
  return swept;
}

}  // namespace tine::kernel
