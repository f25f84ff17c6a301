#include "toolchain/kernel/cpu/sweep.h"

#include <algorithm>
#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/cpu/decoder.h"
#include "toolchain/kernel/cpu/function_table.h"
#include "toolchain/kernel/cpu/usual_lengths.h"

namespace tine::kernel {
namespace {

using Kind = DecodedInstruction::Kind;

constinit UsualLengths usual_lengths;

// The rest raise a signal by themselves, or do nothing in a thread that is alone.
bool MustTrap(Kind kind) {
  const bool reads_clock = kind == Kind::kRdtsc || kind == Kind::kRdtscp;
  return (kind >= Kind::kCpuid && kind <= Kind::kTranscendental && !reads_clock) || kind >= Kind::k32Bit;
}

// For bytes that may be anything. Most kinds are too common in data to be looked for there, and only assembly that
// ignores `cpuid` would run them.
bool MayShowHost(std::span<const std::uint8_t> code) {
  if (code[0] == 0x62 && code.size() > 2)
    return (code[1] & 0x0c) == 0 && (code[1] & 3) != 0 && (code[2] & 4) != 0;  // AVX-512.
  if (code[0] != 0x0f && code[0] != 0xd9 && code[0] != 0xc4 && code[0] != 0xc5) return false;
  const Kind kind = Decode(code).kind;
  return MustTrap(kind) && kind < Kind::k32Bit;
}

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
      if (size == 0 || start < known_end || !SweepFunction(start, size)) continue;
      SweepGap(known_end, start, /*is_among_functions=*/known_end != 0);
      known_end = start + size;
    }
    SweepGap(known_end, end_, /*is_among_functions=*/known_end != 0 && index < table.size());
    return std::move(swept_);
  }

 private:
  // With what follows, for the last instruction to run into.
  std::span<const std::uint8_t> Read(std::uint64_t offset, std::uint64_t size) const {
    return file_.Bytes(offset, size + DecodedInstruction::kMostBytes + 1);
  }
  bool IsInChunk(std::uint64_t offset) const { return offset >= begin_ && offset < end_; }

  // False if it does not end where it should.
  bool SweepFunction(std::uint64_t start, std::uint64_t size) {
    const std::span code = Read(start, size);
    decltype(swept_.traps) traps;
    std::uint64_t at = 0;
    while (at < size) {
      if (const std::size_t length =
              at + UsualLengths::kLookedAtBytes <= code.size() ? usual_lengths.Of(&code[at]) : 0) {
        at += length;
        continue;
      }
      const DecodedInstruction instruction = Decode(code.subspan(at));
      if (MustTrap(instruction.kind) && IsInChunk(start + at)) traps[start + at - begin_] = code[at];
      if (instruction.kind == Kind::kCutShort) return false;
      at += instruction.length;
    }
    if (at == size) swept_.traps.merge(traps);
    return at == size;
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
        is_doubtful |= MustTrap(instruction.kind);
        next_in_step += instruction.length;
      }
      if (is_doubtful && IsInChunk(at)) swept_.doubtful_pages |= 1 << (at - begin_) / kPageBytes;
    }
  }

  const FileView file_;
  const std::uint64_t begin_, end_;
  SweptChunk swept_;
};

}  // namespace

std::shared_ptr<const SweptChunk> Sweep(Contents& file, std::uint64_t offset) {
  std::shared_ptr<const SweptChunk>& swept = file.swept_chunks()[offset];
  if (!swept) swept = std::make_shared<SweptChunk>(Sweeper(file, offset).Run());
  return swept;
}

}  // namespace tine::kernel
