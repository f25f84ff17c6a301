// Calls the node directly, with arguments pieced together from the values most likely to upset it.

#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <cstring>
#include <iterator>
#include <new>

#include "abi/calls.h"

namespace {

namespace abi = tine::abi;

constexpr std::uint64_t kCalls = static_cast<std::uint64_t>(abi::Call::kReadStdin) + 1;

std::uint64_t records[4][8];  // The first holds the arguments; they may point to the others.
const char kNames[] = "a/b\0../x\0data";

std::uint64_t Pick(std::uint64_t count) { return tine::io::random() % count; }

std::uint64_t Awkward(const void* heap) {
  const auto at = [](const void* pointer) { return reinterpret_cast<std::uint64_t>(pointer); };
  const std::uint64_t addresses[] = {at(records[Pick(4)]),          at(records[Pick(4)]),
                                     at(kNames + Pick(10)),         at(heap),
                                     at(heap) + abi::kBlockBytes,   at(&heap),
                                     at(tine::input("data").data())};
  const std::uint64_t edges[] = {
      abi::kImage.begin, abi::kHeap.begin, abi::kHeap.end, abi::kGate, abi::kMarksOffset + at(heap),
      abi::kBlockBytes,  1ULL << 32,       1ULL << 63,     0};
  const std::uint64_t kind = Pick(8);
  if (kind < 4) return Pick(kind < 3 ? 3 : 12);
  if (kind < 7) return addresses[Pick(std::size(addresses))];
  return edges[Pick(std::size(edges))] + Pick(3) - 1;
}

void CallWithGarbage(const void* heap, std::uint64_t first_call) {
  const auto gate = reinterpret_cast<std::uint64_t (*)(std::uint64_t, std::uint64_t)>(abi::kGate);
  const auto outstanding = tine::fork_each(2, [](std::size_t) {});
  for (int turn = 0; turn < 8; ++turn) {
    for (auto& record : records) {
      for (auto& word : record) word = Awkward(heap);
    }
    const std::uint64_t arguments = Pick(16) ? reinterpret_cast<std::uint64_t>(records) : Awkward(heap);
    const std::uint64_t call = turn == 0 ? first_call : Pick(kCalls + 1);
    if (abi::Call{call} == abi::Call::kWriteText) records[0][2] %= 100000;  // Endless text rightly aborts a job.
    printf("%lx ", gate(call, arguments));
  }
}

}  // namespace

// A forged result may break the runtime of the task that joins it, so the root stays one level away.
int main() {
  const void* heap = operator new(4 * abi::kBlockBytes, std::align_val_t(abi::kBlockBytes));
  const auto attack = [=](std::size_t i) { tine::fork([=] { CallWithGarbage(heap, i % (kCalls + 1)); }).join(); };
  for (const auto& failed : tine::fork_each(200, attack, {.keep = tine::only(), .max_ticks = 1000000}).join_all()) {
    puts(failed.what());
  }
}
