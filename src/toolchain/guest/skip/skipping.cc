#include "toolchain/guest/skip/skipping.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/skip/wiring.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
constinit std::uint64_t __tine_skip_epoch = 1;

namespace tine::guest::skip {
namespace {

using abi::skip::Function;

// All are calls of whichever function gets there first. Wiring costs about as much as this many evaluations.
constexpr std::uint64_t kCallsBeforeWiring = 32;
constexpr std::uint64_t kCallsToMeasure = 1024;
constexpr std::uint64_t kCallsToFollowPlan = 32 * kCallsToMeasure;

struct Registry {
  PrivateMap<std::pair<abi::Address, const Function*>, Instance> instances;
  PrivateVector<ChunkState*> open;
  Plan plan = Plan::kLetAllSleep;
  std::uint64_t plans_made = 0;

  PrivateVector<Instance*> All() {
    PrivateVector<Instance*> all;
    for (auto& [key, instance] : instances) all.push_back(&instance);
    return all;
  }
};
constinit Lazy<Registry> registry;
constinit std::size_t open_count = 0;

// Finds the instance for a function that has several. One that loses its place here is found in the registry again.
using Recent = std::array<Instance*, 16384>;
constinit Lazy<Recent> recent;

Instance*& RecentPlace(const Function& function, abi::Address module) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (*recent)[((module * 31) + AddressOf(&function)) * kGoldenRatio >>
                   std::countl_zero(std::tuple_size_v<Recent> - 1)];
}

// Returns a bit for each of the window's bytes that differs from its copy, and renews that.
[[gnu::always_inline]] inline std::uint32_t Renew(Window& window) {
  auto* copy = reinterpret_cast<__m256i*>(window.copy.data());
  const __m256i now = _mm256_load_si256(reinterpret_cast<const __m256i*>(window.line));
  const std::uint32_t same = _mm256_movemask_epi8(_mm256_cmpeq_epi8(now, _mm256_loadu_si256(copy)));
  _mm256_storeu_si256(copy, now);
  return _pext_u32(~same, window.mask);
}

[[gnu::always_inline]] inline std::uint64_t Renew(std::span<Window> windows) {
  std::uint64_t changes = 0;
#pragma clang loop unroll(disable)
  for (Window& window : windows) changes |= std::rotl(std::uint64_t{Renew(window)}, static_cast<int>(window.turn));
  return changes;
}

[[gnu::always_inline]] inline void Wake(std::span<const Reader> readers, std::uint64_t changes) {
#pragma clang loop unroll(disable)
  for (const Reader& reader : readers) {
    reader.flag() |= reader.bits & -static_cast<std::uint8_t>((reader.changes & changes) != 0);
  }
}

Wiring& WiringOf(const ChunkState& chunk) { return chunk.instance->wirings[chunk.number]; }

void CatchUp(Instance& instance) {
  if (std::exchange(*instance.epoch, __tine_skip_epoch) == __tine_skip_epoch) return;
  for (std::uint8_t& flag : instance.flags()) flag |= kAwake | kStale;
  for (Instance* callee : instance.callees) {
    if (callee != nullptr) CatchUp(*callee);
  }
}

void Audit(const Instance& instance) {
  for (std::uint8_t& flag : instance.flags()) flag |= kAudited;
  for (const Instance* callee : instance.callees) {
    if (callee != nullptr) Audit(*callee);
  }
}

// As if it had changed all that it writes.
void WakeAllReaders(ChunkState& chunk) {
  if (!chunk.instance->is_wired) ++__tine_skip_epoch;
  Wake({chunk.readers, chunk.readers_end}, ~0ULL);
  Wake(WiringOf(chunk).array_readers, ~0ULL);
  *chunk.flag |= kAwake | kStale;
}

void MakePlan(Plan plan) {
  Replan(registry->All(), registry->plan = plan);
  ++registry->plans_made;
  ++__tine_skip_epoch;
}

void DoDuties(Instance& instance) {
  if (std::exchange(instance.plan_seen, registry->plans_made) != registry->plans_made) {
    instance.calls_at_plan = instance.calls;
  }
  const bool is_measuring = registry->plan == Plan::kLetAllSleep;
  const std::uint64_t period = instance.function.audit_period;
  if (!instance.is_wired && instance.calls >= std::min(kCallsBeforeWiring, period)) {
    Wire(registry->All());
    MakePlan(Plan::kLetAllSleep);
  } else if (instance.calls - instance.calls_at_plan >= (is_measuring ? kCallsToMeasure : kCallsToFollowPlan)) {
    MakePlan(is_measuring ? Plan::kKeepBusyAwake : Plan::kLetAllSleep);
  }
  if (instance.calls % period == 0) Audit(instance);
  const auto next_multiple = [&](std::uint64_t of) { return instance.calls - (instance.calls % of) + of; };
  instance.next_duty =
      std::min(next_multiple(period), next_multiple(instance.is_wired ? kCallsToMeasure / 4 : kCallsBeforeWiring));
}

[[gnu::noinline]] std::uint8_t* EnterWithCare(Instance& instance) {
  // One of them has called this, or has thrown. What it wrote until then is not known.
  for (ChunkState* chunk : registry->open) {
    chunk->was_interrupted = true;
    WakeAllReaders(*chunk);
  }
  if (instance.calls >= instance.next_duty) DoDuties(instance);
  return instance.block;
}

[[gnu::noinline]] Instance* FindOrMake(const Function& function, abi::Address module) {
  Instance* instance = &registry->instances.try_emplace({module, &function}, function, module).first->second;
  return static_cast<Instance*>(*function.last_instance = RecentPlace(function, module) = instance);
}

Instance& InstanceOf(const Function& function, abi::Address module) {
  Instance* found = RecentPlace(function, module);
  return found != nullptr && found->module == module && &found->function == &function ? *found
                                                                                      : *FindOrMake(function, module);
}

[[noreturn]] void ReportWrongSkip(const ChunkState& chunk) {
  const PrivateString place = chunk.instance->function.name + (", chunk " + NumberText(chunk.number));
  CallNode(Call::kExit, abi::Exit{.failed = abi::skip::kWrongSkip, .reason = ArrayOf(place)});
  __builtin_trap();
}

[[gnu::noinline]] void AfterWithCare(ChunkState& chunk, std::uint32_t events) {
  Instance& instance = *chunk.instance;
  Wiring& wiring = WiringOf(chunk);
  // A debugger may have changed something while it ran.
  if (std::exchange(chunk.is_audited, false) && *instance.epoch == __tine_skip_epoch &&
      (Renew(wiring.written) != 0 || (events & chunk.waking_events) != 0)) {
    ReportWrongSkip(chunk);
  }
  if ((events & chunk.waking_events) != 0) *chunk.flag |= kAwake;
  if ((events & abi::skip::kChangedArray) != 0) Wake(wiring.array_readers, ~0ULL);
  const bool watches_outputs = chunk.flag_after_run == kWatching && !wiring.watched_outputs.empty();
  if (watches_outputs) Renew(wiring.watched_outputs);
  if (std::exchange(chunk.is_open, false)) {
    open_count -= std::erase(registry->open, &chunk);
    if (std::exchange(chunk.was_interrupted, false)) WakeAllReaders(chunk);
  }
  chunk.needs_care = watches_outputs || !instance.is_wired;
  if (instance.is_wired) {
    CatchUp(instance);
  } else {
    *instance.epoch = ++__tine_skip_epoch;
  }
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

std::uint8_t* __tine_skip_enter(const Function& function, abi::Address module, Instance* last) {
  Instance& instance = last != nullptr && last->module == module ? *last : InstanceOf(function, module);
  if (++instance.calls >= instance.next_duty || open_count != 0) [[unlikely]] {
    return EnterWithCare(instance);
  }
  return instance.block;
}

void __tine_skip_catch_up(const Function& function, abi::Address module) { CatchUp(InstanceOf(function, module)); }

bool __tine_skip_before(ChunkState& chunk) {
  std::uint8_t flag = *chunk.flag;
  if (chunk.flag_after_run == kWatching) {
    Wiring& wiring = WiringOf(chunk);
    if ((Renew(wiring.watched_inputs) | Renew(wiring.watched_outputs)) != 0) flag |= kAwake;
    if (flag == kWatching) return false;
  }
  if ((flag & kStale) != 0) Renew({chunk.outputs, chunk.outputs_end});
  if ((flag & kAwake) == 0) {
    Renew(WiringOf(chunk).written);
    chunk.is_audited = chunk.needs_care = true;
    --chunk.runs;  // This one does not make it busy.
  }
  if (chunk.instance->function.chunks[chunk.number].may_call != 0 && !std::exchange(chunk.is_open, true)) {
    registry->open.push_back(&chunk);
    ++open_count;
    chunk.needs_care = true;
  }
  return true;
}

void __tine_skip_after(ChunkState& chunk, std::uint32_t events) {
  ++chunk.runs;
  *chunk.flag = chunk.flag_after_run;
  if (const std::uint64_t changes = Renew({chunk.outputs, chunk.outputs_end}))
    Wake({chunk.readers, chunk.readers_end}, changes);
  if ((events & chunk.waking_events) != 0 || chunk.needs_care || *chunk.instance->epoch != __tine_skip_epoch)
      [[unlikely]] {
    AfterWithCare(chunk, events);
  }
}

void __tine_skip_wake_all() { ++__tine_skip_epoch; }

void __tine_skip_forget(abi::Address begin, std::uint64_t size_bytes) {
  if (!registry.made()) return;
  const auto is_gone = [&](const Instance& instance) { return instance.module - begin < size_bytes; };
  open_count -= std::erase_if(registry->open, [&](const ChunkState* chunk) { return is_gone(*chunk->instance); });
  for (const auto& [key, instance] : registry->instances) {
    if (is_gone(instance)) *instance.function.last_instance = RecentPlace(instance.function, instance.module) = nullptr;
  }
  std::erase_if(registry->instances, [&](const auto& entry) { return is_gone(entry.second); });
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest::skip

void tine::guest::WakeAllLogic() { ++__tine_skip_epoch; }
