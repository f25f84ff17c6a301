// Stands between a model and the runtime, and tells one lie about each function. -DBUG names it.
#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "abi/skipping.h"

using namespace tine::abi::skip;

enum Bug {
  kSettingUpWakesNothing,
  kCallIsPure,
  kArrayIsUnchanged,
  kMemoryIsUnused,
  kReadsAreMissing,
  kFirstReadIsMissing,
  kNothingIsExposed
};
constexpr std::uint32_t kDropped = BUG == kCallIsPure         ? kReachedOutside
                                   : BUG == kArrayIsUnchanged ? kChangedArray
                                   : BUG == kMemoryIsUnused   ? kUsedMemory
                                                              : 0;

std::vector<ChunkCode> true_chunks;

template <std::size_t kNumber>
std::uint32_t LyingChunk(std::uint64_t module, std::uint64_t locals, void* passing) {
  return true_chunks[kNumber](module, locals, passing) & ~kDropped;
}

const auto kLyingChunks = []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
  return std::vector<ChunkCode>{&LyingChunk<kNumbers>...};
}(std::make_index_sequence<1000>());

const Function& LieAbout(const Function& function) {
  static std::map<const Function*, Function> lies;
  const auto [entry, is_new] = lies.try_emplace(&function, function);
  if (!is_new) return entry->second;
  auto& parts = *new std::vector(function.parts, function.parts + function.segment_ends[function.segment_count - 1]);
  auto& uses = *new std::vector(function.uses, function.uses + parts.back().uses_end);
  auto& scopes = *new std::vector<Scope>;
  for (auto own = uses.begin(); Part & part : parts) {
    const auto end = uses.begin() + part.uses_end;
    const auto read = std::find_if(std::exchange(own, end), end, [](Use use) { return (use.ways & Use::kReads) != 0; });
    if (BUG == kFirstReadIsMissing && read != end) read->ways &= ~Use::kReads;
    if (part.callee != nullptr) part.callee = &LieAbout(*part.callee);
    if (part.is_call != 0) continue;
    true_chunks.push_back(part.code);
    part.code = kLyingChunks.at(true_chunks.size() - 1);
  }
  for (Use& use : uses) {
    if (BUG == kReadsAreMissing && (&use - uses.data()) % 3 == 0) use.ways &= ~Use::kReads;
    while (scopes.size() <= use.scope) scopes.push_back(function.scopes[scopes.size()]);
    if (BUG == kNothingIsExposed) scopes[use.scope].module_class = 2;
  }
  entry->second.parts = parts.data();
  entry->second.uses = uses.data();
  entry->second.scopes = scopes.data();
  return entry->second;
}

extern "C" {

void __real___tine_skip_run(const Function&, std::uint64_t, std::uint64_t, void*);
void __wrap___tine_skip_run(const Function& function, std::uint64_t segment, std::uint64_t module, void* passing) {
  __real___tine_skip_run(LieAbout(function), segment, module, passing);
}

void __real___tine_skip_wake_all();
void __wrap___tine_skip_wake_all() {
  if (BUG != kSettingUpWakesNothing) __real___tine_skip_wake_all();
}
}
