#include "execute/judge/compiled_pattern.h"

#include <unordered_map>

#include "base/memory/budget.h"
#include "base/mutex.h"

namespace tine {
namespace {

// The waivers of two of the longest lists, or 128 on a node of 128 MiB. Each takes some 10 KiB.
std::size_t MostKept() { return BufferBytes(8 << 20) / (4 << 10); }

struct Kept {
  Mutex mutex;
  std::unordered_map<std::string, std::shared_ptr<const RE2>> by_text GUARDED_BY(mutex);
};

}  // namespace

std::shared_ptr<const RE2> CompiledPattern(const std::string& pattern) {
  static Kept& kept = *new Kept;  // Threads may outlive `main`.
  {
    const MutexLock lock(kept.mutex);
    if (const auto found = kept.by_text.find(pattern); found != kept.by_text.end()) return found->second;
  }
  auto compiled = std::make_shared<const RE2>(pattern, RE2::Quiet);
  const MutexLock lock(kept.mutex);
  if (kept.by_text.size() >= MostKept()) kept.by_text.clear();
  return kept.by_text.try_emplace(pattern, std::move(compiled)).first->second;
}

}  // namespace tine
