#include "toolchain/guest/skip/skipping.h"

#include "toolchain/guest/skip/pace.h"
#include "toolchain/guest/skip/sleepers.h"
#include "toolchain/guest/skip/turn.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/ticks.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
constinit bool __tine_skip_is_on = false;

namespace tine::guest::skip {
namespace {

using abi::skip::Function;

constexpr std::uint64_t kUsualAuditPeriod = 2039;  // A prime, so that it keeps step with nothing in a design.

struct Logic {
  PrivateMap<std::pair<abi::Address, const Function*>, Instance> instances;
  bool is_wired = false;
  bool is_on_trial = false;
  Wiring wiring;
  Tables tables;
};
constinit Lazy<Logic> logic;

// Of evaluations. Only the outermost are counted, and the plan changes only as one of those begins.
constinit std::uint64_t depth = 0;
constinit std::uint64_t evaluations = 0;
constinit std::uint64_t next_plan = Pace::kBeforeFirstTrial;
constinit std::uint64_t next_duty = 0;

// Some instance may have no model. A join may come in the midst of a turn, so they are forgotten only between those.
constinit bool has_stale_instances = false;

void ForgetInstances(abi::Address begin, std::uint64_t size_bytes) {
  if (!logic.made()) return;
  const UncountedWork uncounted;
  std::erase_if(logic->instances, [&](const auto& entry) {
    if (entry.second.module - begin >= size_bytes) return false;
    *entry.second.function.last_instance = nullptr;
    logic->is_wired = false;
    WakeAllLogic();
    return true;
  });
}

[[gnu::noinline]] Instance& FindOrMake(const Function& function, abi::Address module) {
  const UncountedWork uncounted;
  const auto [entry, is_new] = logic->instances.try_emplace({module, &function}, function, module);
  *function.last_instance = &entry->second;
  if (!is_new) return entry->second;
  logic->is_wired = false;
  WakeAllLogic();
  // Now, so that one wiring serves for all.
  for (const Segment& segment : entry->second.segments) {
    for (std::size_t i = 0; i < segment.chunks.size(); ++i) {
      if (const Function* callee = segment.details[i].described().callee) FindOrMake(*callee, segment.chunks[i].module);
    }
  }
  return entry->second;
}

// Apart, so that the usual case saves no registers.
[[gnu::noinline]] void TakeTurnOfAnother(const Function& function, std::uint64_t segment, abi::Address module,
                                         void* passing) {
  TakeTurn(FindOrMake(function, module).segments[segment], passing);
}

void Follow(const Sleepers& sleepers, std::uint64_t evaluation_count) {
  logic->tables.Fill(logic->wiring, sleepers);
  next_plan = evaluations + evaluation_count;
}

void BeginTrial() {
  if (!std::exchange(logic->is_wired, true)) {
    PrivateVector<Segment*> segments;
    for (auto& [key, instance] : logic->instances) {
      for (Segment& segment : instance.segments) segments.push_back(&segment);
    }
    logic->wiring = Wire(std::move(segments));
  }
  logic->is_on_trial = true;
  Follow(AllThatCanSleep(logic->wiring), Pace::kTrial);
}

// Returns whether to go on skipping.
bool EndTrial(bool insists) {
  logic->is_on_trial = false;
  const Choice choice = ChooseSleepers(logic->wiring);
  Follow(choice.sleepers, Pace::AfterTrial(evaluations, choice.pays || insists));
  return choice.pays || insists;
}

// For an evaluation within another, which runs the ordinary functions.
constinit bool is_suspended = false;

void SuspendSkipping() {
  is_suspended |= std::exchange(__tine_skip_is_on, false);
  WakeAllLogic();
}

// Whoever asks for audits wants logic to sleep, whether or not that pays.
[[gnu::noinline]] void DoDuty(std::uint64_t asked_audit_period) {
  const UncountedWork uncounted;
  const bool insists = asked_audit_period != 0;
  const bool was_on = std::exchange(__tine_skip_is_on, false);
  if (std::exchange(has_stale_instances, false)) ForgetInstances(0, UINT64_MAX);
  if (was_on && !turns.are_trusted() && !insists) {
    next_duty = evaluations + Pace::AfterDisturbance(evaluations, logic->is_wired);
    return;
  }
  if (evaluations < next_plan && !logic.made() && !insists) {
    next_duty = next_plan;
    return;
  }
  if (!logic->is_wired || (evaluations >= next_plan && !logic->is_on_trial)) {
    BeginTrial();
  } else if (evaluations >= next_plan && !EndTrial(insists)) {
    next_duty = next_plan;
    return;
  }
  next_duty = next_plan;
  logic->tables.WakeAll(logic->wiring);
  turns = {__tine_skip_epoch, logic->tables.flags(), logic->tables.copies(),
           insists ? asked_audit_period : kUsualAuditPeriod};
  __tine_skip_is_on = true;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void __tine_skip_begin(std::uint64_t asked_audit_period) {
  // A function has one place for the variables that its chunks share, and may be under way.
  if (depth++ != 0) return SuspendSkipping();
  if (++evaluations >= next_duty || (__tine_skip_is_on && !turns.are_trusted())) [[unlikely]]
    DoDuty(asked_audit_period);
}

void __tine_skip_end() {
  // What a chunk wrote before it threw is not known.
  if (turns.running != nullptr) [[unlikely]]
    WakeAllLogic();
  if (--depth == 0) turns.running = nullptr;
  if (depth == 1) __tine_skip_is_on = std::exchange(is_suspended, false);
}

void __tine_skip_run(const Function& function, std::uint64_t segment, abi::Address module, void* passing) {
  // Nor is what it wrote before it called this.
  if (depth == 0 || (turns.running != nullptr && !turns.running->is_call)) [[unlikely]]
    WakeAllLogic();
  auto* last = static_cast<Instance*>(*function.last_instance);
  if (last == nullptr || last->module != module) return TakeTurnOfAnother(function, segment, module, passing);
  TakeTurn(last->segments[segment], passing);
}

void __tine_skip_wake_all() { WakeAllLogic(); }

void __tine_skip_forget(abi::Address begin, std::uint64_t size_bytes) {
  task.has_destroyed_model = true;
  ForgetInstances(begin, size_bytes);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest::skip

void tine::guest::WakeAllLogic() { ++__tine_skip_epoch; }

void tine::guest::AdoptEndOfModel() {
  task.has_destroyed_model = skip::has_stale_instances = true;
  WakeAllLogic();
}
