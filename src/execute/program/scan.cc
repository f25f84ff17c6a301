#include "execute/program/scan.h"

#include <algorithm>

#include "base/worker_pool.h"
#include "execute/program/called_data.h"
#include "execute/program/flag_flow.h"
#include "execute/program/instruction.h"

namespace tine {
namespace {

// In order.
std::vector<std::size_t> FindTraps(ByteView code, const CodeMap& map, const std::stop_token& stop) {
  const std::span<const std::size_t> bounds = map.bounds();
  FlagFlow flow(code, bounds);
  // The functions are independent, so it does not matter which thread takes which.
  std::vector<std::vector<std::size_t>> forbidden(bounds.size() - 1);
  ForEachInParallel(forbidden.size(), map.most_threads(), [&](std::size_t i) {
    for (std::size_t at = bounds[i]; at < bounds[i + 1] && !stop.stop_requested(); ++at) {
      if (!map.StartsInstruction(at)) continue;
      const Instruction instruction = Instruction::Decode(code.subspan(at, bounds[i + 1] - at));
      if (!instruction.runs_natively()) forbidden[i].push_back(at);
      flow.Add(i, at, instruction, map.HasAddressTaken(at));
    }
  });
  std::vector<std::size_t> traps = std::move(flow).FindTraps(stop);
  for (const std::vector<std::size_t>& some : forbidden) traps.insert(traps.end(), some.begin(), some.end());
  std::ranges::sort(traps);
  traps.erase(std::ranges::unique(traps).begin(), traps.end());
  return traps;
}

// A refusal sets `false_start`, if a wrong symbol may be its cause.
Result<> TryToPatch(ByteView original, MutableByteView code, const CodeClues& clues, const std::stop_token& stop,
                    std::optional<std::size_t>& false_start) {
  CodeMap map = TRY(CodeMap::Of(original, clues, stop));
  const std::vector<std::size_t> traps = FindTraps(original, map, stop);
  const std::optional<CalledData> called = FindCalledData(original, clues, map, stop);
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "the scan of the program was stopped");
  if (called) {
    return Fail(ErrorKind::kBadInput,
                "the bytes at {:#x} may be data, or a function with the instruction {}, which must not run as it is; "
                "move data to .rodata; give each function a `.type` of @function and `.cfi_startproc`",
                clues.base + called->at, called->unrepeatable.name());
  }
  abi::Range bytes;
  bool may_be_data = false;
  bool is_filled = false;
  for (const std::size_t at : traps) {
    if (!bytes.Contains(at)) {
      bytes = map.TangleAround(at);
      may_be_data = map.MayBeData(bytes);
      is_filled = false;
    }
    may_be_data |= map.BeginsNonsense(at) || map.IsOnlyInferred(at);
    const Instruction instruction = map.InstructionAt(at);
    const bool overlaps = bytes.size() > instruction.length;
    if (is_filled || (instruction.traps_unpatched && (overlaps || may_be_data))) continue;
    if (may_be_data) {
      false_start = map.FalseStartAround(at);
      return Fail(ErrorKind::kBadInput,
                  "the bytes at {:#x} may be data, or the instruction {}, which must not run as it is; move data to "
                  ".rodata, or give its label a `.type` of @object; give each function a `.type` of @function and "
                  "`.cfi_startproc`; and do not strip the program",
                  clues.base + at, instruction.name());
    }
    std::ranges::fill(code.subspan(bytes.begin, bytes.size()), overlaps ? kOverlapTrapByte : kTrapByte);
    is_filled = true;
  }
  return {};
}

}  // namespace

Result<> PatchCode(ByteView original, MutableByteView code, CodeClues clues, const std::stop_token& stop) {
  constexpr int kMostFalseStarts = 3;
  for (int dropped = 0;; ++dropped) {
    std::optional<std::size_t> false_start;
    const Result<> patched = TryToPatch(original, code, clues, stop, false_start);
    if (!false_start || dropped == kMostFalseStarts) return patched;
    std::erase_if(clues.functions, [&](abi::Range function) { return function.begin == clues.base + *false_start; });
    std::ranges::copy(original, code.begin());
  }
}

}  // namespace tine
