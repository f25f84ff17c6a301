#include "program/scan.h"

#include <algorithm>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <thread>

#include "program/instruction.h"

namespace tine {
namespace {

constexpr std::size_t kBytesPerThread = 128 << 10;
constexpr std::size_t kMaxThreads = 8;

// Flags live for a few instructions. This only bounds the scan of a hostile file.
constexpr std::size_t kMostInstructionsFollowed = 256;

// Whether code that runs on from `start` can read one of `flags` before replacing it.
bool MayRead(ByteView code, std::size_t start, std::uint16_t flags) {
  boost::container::small_vector<std::pair<std::size_t, std::uint16_t>, 16> paths = {{start, flags}};
  for (std::size_t i = 0; i < std::min(paths.size(), kMostInstructionsFollowed); ++i) {
    auto [at, live] = paths[i];
    if (at >= code.size()) continue;
    const Instruction instruction = Instruction::Decode(code.subspan(at));
    if ((instruction.flags_read & live) != 0) return true;
    live &= ~instruction.flags_replaced;
    const auto follow = [&](std::size_t next) {
      if (live != 0 && std::ranges::count(paths, std::pair(next, live)) == 0) paths.emplace_back(next, live);
    };
    if (instruction.falls_through) follow(at + instruction.length);
    if (instruction.branch_distance) follow(at + instruction.length + *instruction.branch_distance);
  }
  return false;
}

void PatchPiece(ByteView original, MutableByteView code, std::size_t at, std::size_t end) {
  while (at < end) {
    const Instruction instruction = Instruction::Decode(original.subspan(at, end - at));
    const std::size_t next = at + instruction.length;
    if (!instruction.runs_natively() ||
        (instruction.flags_undefined != 0 && MayRead(original, next, instruction.flags_undefined))) {
      std::ranges::fill(code.subspan(at, instruction.length), kTrapByte);
    }
    at = next;
  }
}

}  // namespace

void PatchCode(ByteView original, MutableByteView code, std::vector<std::size_t> starts) {
  std::erase_if(starts, [&](std::size_t start) { return start > code.size(); });
  starts.insert(starts.end(), {0, code.size()});
  std::ranges::sort(starts);

  // The pieces are independent, so it does not matter which thread takes which.
  std::atomic<std::size_t> next = 1;
  const auto work = [&] {
    for (std::size_t i = next++; i < starts.size(); i = next++) {
      PatchPiece(original, code, starts[i - 1], starts[i]);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(kMaxThreads, code.size() / kBytesPerThread)) threads.emplace_back(work);
  work();
}

}  // namespace tine
