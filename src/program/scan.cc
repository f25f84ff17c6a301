#include "program/scan.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "program/instruction.h"

namespace tine {
namespace {

constexpr std::size_t kBytesPerThread = 128 << 10;
constexpr std::size_t kMaxThreads = 8;

void PatchPiece(MutableByteView code) {
  while (!code.empty()) {
    const Instruction instruction = Instruction::Decode(code);
    if (!instruction.runs_natively()) std::ranges::fill(code.first(instruction.length), kTrapByte);
    code = code.subspan(instruction.length);
  }
}

}  // namespace

void PatchCode(MutableByteView code, std::vector<std::size_t> starts) {
  std::erase_if(starts, [&](std::size_t start) { return start > code.size(); });
  starts.insert(starts.end(), {0, code.size()});
  std::ranges::sort(starts);

  // The pieces are independent, so it does not matter which thread takes which.
  std::atomic<std::size_t> next = 1;
  const auto work = [&] {
    for (std::size_t i = next++; i < starts.size(); i = next++) {
      PatchPiece(code.subspan(starts[i - 1], starts[i] - starts[i - 1]));
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(kMaxThreads, code.size() / kBytesPerThread)) threads.emplace_back(work);
  work();
}

}  // namespace tine
