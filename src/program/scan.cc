#include "program/scan.h"

#include <algorithm>

#include "base/worker_pool.h"
#include "program/flag_flow.h"
#include "program/instruction.h"

namespace tine {
namespace {

constexpr std::size_t kBytesPerThread = 128 << 10;
constexpr std::size_t kMaxThreads = 8;

}  // namespace

void PatchCode(ByteView original, MutableByteView code, std::vector<std::size_t> starts) {
  std::erase_if(starts, [&](std::size_t start) { return start > code.size(); });
  starts.insert(starts.end(), {0, code.size()});
  std::ranges::sort(starts);
  starts.erase(std::ranges::unique(starts).begin(), starts.end());

  FlagFlow flow(starts);
  // The functions are independent, so it does not matter which thread takes which.
  ForEachInParallel(starts.size() - 1, std::min(kMaxThreads, code.size() / kBytesPerThread), [&](std::size_t i) {
    for (std::size_t at = starts[i]; at < starts[i + 1];) {
      const Instruction instruction = Instruction::Decode(original.subspan(at, starts[i + 1] - at));
      if (!instruction.runs_natively()) std::ranges::fill(code.subspan(at, instruction.length), kTrapByte);
      flow.Add(i, at, instruction);
      at += instruction.length;
    }
  });

  for (const std::size_t at : std::move(flow).FindTraps()) {
    std::ranges::fill(code.subspan(at, Instruction::Decode(original.subspan(at)).length), kTrapByte);
  }
}

}  // namespace tine
