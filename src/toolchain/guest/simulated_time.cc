#include "toolchain/guest/simulated_time.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <functional>
#include <span>

#include "abi/simulator.h"
#include "tine/tine.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/numbers.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,modernize-avoid-c-arrays)
extern "C" {
constinit std::uint64_t __tine_time = 0;
constinit std::uint64_t __tine_watched_from = tine::guest::kNever;  // Until then, the watch is not looked at.
constinit tine::abi::Simulation __tine_simulation;
[[gnu::used, gnu::retain]] constinit std::uint64_t __tine_highest_time = 0;
[[gnu::used, gnu::retain]] constinit std::uint64_t __tine_has_several_times = 0;
[[gnu::weak]] extern const char __tine_has_simulator;
[[gnu::weak]] extern const char __tine_guarded_vl_time_stamp64_is_harmless, __tine_guarded_sc_time_stamp_is_harmless;
[[gnu::weak]] extern const std::uint64_t __tine_offset_of_time;
extern const tine::abi::ModelClass __tine_models_begin[], __tine_models_end[];
[[gnu::used, gnu::retain]] extern constexpr const void* __tine_models[] = {__tine_models_begin, __tine_models_end};
void __tine_hook_begin();
void __tine_hook_end();
}

// Where Verilator looks while its context's time is 0.
[[gnu::weak]] std::uint64_t vl_time_stamp64();
[[gnu::weak]] double sc_time_stamp();
// See compiler/pass/time_stamp.h.
extern "C" [[gnu::weak]] std::uint64_t __tine_guarded_vl_time_stamp64();
extern "C" [[gnu::weak]] double __tine_guarded_sc_time_stamp();
[[gnu::weak]] const std::uint64_t& SystemCsTime() asm("_ZN7sc_core13sc_time_stampEv");
// As at a $fatal. It closes each waveform, without which an FST cannot be read.
[[gnu::weak]] void RunVerilatorsExitCallbacks() asm("_ZN9Verilated16runExitCallbacksEv");

extern "C" [[gnu::used, gnu::retain]] std::uint64_t __tine_ask_time() {
  if (__tine_guarded_vl_time_stamp64 != nullptr) return __tine_guarded_vl_time_stamp64();
  if (__tine_guarded_sc_time_stamp != nullptr) return static_cast<std::uint64_t>(__tine_guarded_sc_time_stamp());
  if (vl_time_stamp64 != nullptr) return vl_time_stamp64();
  if (sc_time_stamp != nullptr) return static_cast<std::uint64_t>(sc_time_stamp());
  return SystemCsTime != nullptr ? SystemCsTime() : 0;
}

namespace tine::guest {
namespace {

// Past these, a model is taken to be running with no time. A bench that advances it has one or two at time 0.
constexpr std::uint64_t kMostEvaluationsAtZero = 100'000;
constexpr std::uint64_t kMostIfItEndsAtZero = 10;

struct Clock {
  const abi::ModelClass* model_class = nullptr;
  const abi::ModelClass::Signal* signal = nullptr;
  bool was_high = true;  // The first evaluation is no edge.
  std::uint64_t edges = 0;
};

struct ContextTime {
  const char* context = nullptr;  // It may have been destroyed since.
  std::uint64_t time = 0;
};

constinit ContextTime last_advanced;
constinit TimeWatch watch;
constinit const abi::ModelClass* evaluating = nullptr;
constinit ContextTime followed;                  // As the last evaluation began.
constinit const char* followed_model = nullptr;  // Until it is destroyed.
constinit const char* context_of_model = nullptr;
constinit const char* borrower = nullptr;  // The last model to be dated by another context, until it is destroyed.
constinit const char* lender = nullptr;    // That context.
constinit bool has_lost_borrower = false;  // Since the last evaluation.
constinit Clock counted;
constinit bool is_set_by_program = false;
constinit std::uint64_t last_seen = 0;
constinit std::uint64_t last_evaluated = kNever;
constinit std::uint64_t evaluations_seen = 0;
constinit std::array<const char*, 64> evaluated_models = {};      // Until they are destroyed.
constinit std::array<const char*, 64> contexts_with_models = {};  // The latest first.

bool IsWatching() { return std::min(watch.max_time, watch.branch_time) != kNever; }
PrivateString WatchedKey() { return watch.branch_time == kNever ? "max_time" : "branch_at"; }

bool Names(std::string_view name, const abi::ModelClass& model_class, const abi::ModelClass::Signal& signal) {
  if (name.starts_with("TOP.")) name.remove_prefix(4);
  const std::size_t dot = name.find('.');
  if (dot == std::string_view::npos) return name == signal.name;
  return name.substr(dot + 1) == signal.name && (*model_class.top == '\0' || name.substr(0, dot) == model_class.top);
}

Clock FindClock(std::string_view name) {
  constexpr std::size_t kMostListedBytes = 200;
  const PrivateString key = PrivateString("clock = \"").append(name) + "\"";
  Clock found;
  PrivateString known;
  for (const abi::ModelClass& model_class : std::span(&__tine_models_begin[0], &__tine_models_end[0])) {
    for (const abi::ModelClass::Signal& signal : std::span(model_class.signals, model_class.signal_count)) {
      if (known.size() < kMostListedBytes) known.append(known.empty() ? "" : ", ").append(signal.name);
      if (!Names(name, model_class, signal)) continue;
      if (found.signal != nullptr) FailTask(key + " is in two of the program's models; call tine::set_time instead");
      found = {&model_class, &signal};
      break;
    }
  }
  if (found.signal != nullptr) return found;
  FailTask(key + " is no port or signal of a Verilated top module; " +
           (known.empty() ? "compile the model with tine-c++, and without -g0" : "some that are: " + known));
}

std::uint64_t TimeOf(const abi::ModelClass* model_class, const char* model) {
  if (counted.signal != nullptr) {
    if (model_class != counted.model_class) return counted.edges;
    const char* root = *reinterpret_cast<const char* const*>(model + counted.model_class->root_offset);
    const bool is_high = (root[counted.signal->offset] & 1) != 0;
    return !std::exchange(counted.was_high, is_high) && is_high ? ++counted.edges : counted.edges;
  }
  if (is_set_by_program) return last_seen;
  if (__tine_time != 0 || !IsWatching()) return __tine_time;
  const std::uint64_t asked = __tine_ask_time();
  return asked != 0 ? asked : last_seen;  // The object that kept it may be gone.
}

[[noreturn]] void FailWithoutTime() {
  const PrivateString start =
      WatchedKey() + " can never be reached: in " + NumberText(evaluations_seen) + " evaluations of the model, ";
  if (counted.signal != nullptr) FailTask(start + "the clock " + counted.signal->name + " never rose; name another");
  FailTask(start +
           "the bench never advanced the simulator's time; name its clock in the list, as in clock = \"tb.clk\"");
}

[[gnu::cold, gnu::noinline]] void OnPassed() {
  if (last_seen > watch.branch_time) watch.branch();
  if (last_seen <= watch.max_time) return;
  if (RunVerilatorsExitCallbacks != nullptr) RunVerilatorsExitCallbacks();
  FailTask("passed max_time (" + NumberText(watch.max_time) + "): the simulation may never end", SIGXCPU);
}

abi::Simulation::Instances* InstancesOf(const abi::ModelClass* model_class) {
  const auto index = static_cast<std::uint64_t>(model_class - &__tine_models_begin[0]);
  return index < abi::Simulation::kMostClasses ? &__tine_simulation.instances[index] : nullptr;
}

void NoteOtherInstance(abi::Simulation::Instances* instances, const char* model) {
  instances->previous = std::exchange(instances->latest, reinterpret_cast<std::uint64_t>(model));
  if (instances->take_turns != 0) return;
  // One that cannot be remembered may come again unnoticed.
  const char** room = std::ranges::find(evaluated_models, nullptr);
  instances->take_turns = room == evaluated_models.end() || std::ranges::count(evaluated_models, model) != 0;
  if (instances->take_turns == 0) *room = model;
}

bool IsLatestInstance(const abi::Simulation::Instances* instances, const char* model) {
  return instances == nullptr || instances->latest == reinterpret_cast<std::uint64_t>(model);
}

// Whether __tine_ask_time has anything to ask. The linker fills in each address, so this is one branch.
bool HasOwnTime() {
  const auto any = [](auto*... functions) { return (reinterpret_cast<std::uintptr_t>(functions) | ...) != 0; };
  return any(__tine_guarded_vl_time_stamp64, __tine_guarded_sc_time_stamp, vl_time_stamp64, sc_time_stamp,
             SystemCsTime);
}

// Whether asking for the bench's own time can neither change the task nor crash it.
bool MayAlwaysAskTime() {
  if (__tine_guarded_vl_time_stamp64 != nullptr) return &__tine_guarded_vl_time_stamp64_is_harmless != nullptr;
  return sc_time_stamp == nullptr || &__tine_guarded_sc_time_stamp_is_harmless != nullptr;
}

// See abi::kHighestTimeSymbol.
std::uint64_t TimeIfKnown() {
  if (__tine_simulation.has_counted_time != 0) return __tine_simulation.counted_time;
  if (__tine_time != 0) return __tine_time;
  if (IsWatching()) return last_seen;
  if (MayAlwaysAskTime()) return __tine_ask_time();
  return __tine_highest_time == 0 ? 0 : kNever;
}

const char* ContextOf(const char* model) { return reinterpret_cast<const char* const*>(model)[1]; }

// Whether it has only ever kept time, or dated the last evaluation. Any other may just be ahead of a model at 0.
bool IsClockOfBench(const char* context) {
  return std::ranges::count(contexts_with_models, context) == 0 || (context == followed.context && followed.time != 0);
}

std::uint64_t TimeIn(const char* context) {
  return *reinterpret_cast<const std::uint64_t*>(context + __tine_offset_of_time);
}

// Whether FollowContextOf would change nothing but the times.
bool IsStillFollowed(const char* model, const char* own) {
  return model == followed_model && own == followed.context && own == last_advanced.context &&
         own == context_of_model && !has_lost_borrower && TimeIn(own) != 0;
}

void FollowContextOf(const char* model) {
  const char* own = ContextOf(model);
  ContextTime now = {own, TimeIn(own)};
  // A bench may leave the model's context at 0, and advance another between evaluations.
  const bool is_same_context = std::exchange(context_of_model, own) == own;
  if (now.time == 0 && last_advanced.context != nullptr && last_advanced.context != own &&
      (is_same_context || IsClockOfBench(last_advanced.context))) {
    now = last_advanced;
    borrower = model;
    lender = now.context;
  }
  last_advanced = now;
  if (now.time < followed.time && now.context != followed.context && followed_model != nullptr)
    __tine_has_several_times = 1;
  // This may be the next scenario, or the same one with its model made again. They look alike.
  if (std::exchange(has_lost_borrower, false) && now.time == 0) __tine_has_several_times = 1;
  followed = now;
  followed_model = model;
  __tine_time = now.time;
  if (now.time == 0 && IsWatching()) __tine_watched_from = 0;
}

}  // namespace

extern "C" [[gnu::noinline]] void __tine_on_evaluation(const abi::ModelClass* model_class, const char* model) {
  last_seen = TimeOf(model_class, model);
  __tine_simulation.has_counted_time = counted.signal != nullptr || is_set_by_program;
  __tine_simulation.counted_time = last_seen;
  if (++evaluations_seen >= kMostEvaluationsAtZero && last_seen == 0 && IsWatching()) FailWithoutTime();
  if (last_seen > std::min(watch.max_time, watch.branch_time)) OnPassed();
  // Where the time is __tine_time, comparing that is enough.
  if (counted.signal == nullptr && (__tine_time != 0 || !IsWatching())) {
    __tine_watched_from = std::min(watch.max_time, watch.branch_time);
  }
}

extern "C" void __tine_evaluation_begins(const abi::ModelClass* model_class, const char* model);

namespace {

void EnterEvaluation(const abi::ModelClass* model_class, std::uint64_t time) {
  evaluating = model_class;
  last_evaluated = time;
  __tine_highest_time = std::max(__tine_highest_time, time);
  // A checkpoint between these two must not seem to be within the evaluation before.
  ++__tine_simulation.evaluations;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  __tine_simulation.is_evaluating = 1;
  __tine_hook_begin();
}

// In a program with no Verilated model, all that happens at one time is one evaluation.
[[gnu::noinline]] void BeginAnyEvaluation(const abi::ModelClass* model_class, const char* model) {
  if (__tine_time >= __tine_watched_from) __tine_on_evaluation(model_class, model);
  if (model_class != nullptr) {
    abi::Simulation::Instances* instances = InstancesOf(model_class);
    if (!IsLatestInstance(instances, model)) NoteOtherInstance(instances, model);
  } else if (&__tine_models_end[0] - &__tine_models_begin[0] != 0) {
    return;
  }
  if (__tine_simulation.is_evaluating != 0 && evaluating != model_class) return;
  EnterEvaluation(model_class, TimeIfKnown());
}

[[gnu::noinline]] void BeginInAnyContext(const abi::ModelClass* model_class, const char* model) {
  FollowContextOf(model);
  __tine_evaluation_begins(model_class, model);
}

}  // namespace

// Most evaluations are of the last model again, and its time is __tine_time: set, or 0 with nobody else to ask. The
// rest stays out of line, since a small model is evaluated in a few hundred instructions. See
// journal/whole-night.md.
extern "C" void __tine_evaluation_begins(const abi::ModelClass* model_class, const char* model) {
  const bool is_usual = __tine_time < __tine_watched_from && model_class != nullptr &&
                        IsLatestInstance(InstancesOf(model_class), model) &&
                        (__tine_simulation.is_evaluating | __tine_simulation.has_counted_time) == 0 &&
                        (__tine_time != 0 || !(IsWatching() || HasOwnTime()));
  if (!is_usual) [[unlikely]]
    return BeginAnyEvaluation(model_class, model);
  EnterEvaluation(model_class, __tine_time);
}

extern "C" void __tine_evaluation_begins_in_context(const abi::ModelClass* model_class, const char* model) {
  if (__tine_simulation.is_evaluating == 0 && &__tine_offset_of_time != nullptr && SystemCsTime == nullptr) {
    const char* own = ContextOf(model);
    if (!IsStillFollowed(model, own)) [[unlikely]]
      return BeginInAnyContext(model_class, model);
    __tine_time = followed.time = last_advanced.time = TimeIn(own);
  }
  __tine_evaluation_begins(model_class, model);
}

extern "C" void __tine_context_gains_model(const char* context) {
  if (std::ranges::count(contexts_with_models, context) != 0) return;
  std::shift_right(contexts_with_models.begin(), contexts_with_models.end(), 1);
  contexts_with_models[0] = context;
}

extern "C" void __tine_context_time_changes(const char* context, std::uint64_t time) {
  last_advanced = {context, time};
  if (followed.context == nullptr || followed.context == context) __tine_time = time;
}

extern "C" void __tine_evaluation_ends(const abi::ModelClass* model_class, const char* /*model*/) {
  if (__tine_simulation.is_evaluating == 0 || evaluating != model_class) return;
  __tine_simulation.is_evaluating = 0;
  __tine_hook_end();
}

extern "C" void __tine_model_ends(const abi::ModelClass* model_class, const char* model) {
  if (followed_model == model) followed_model = context_of_model = nullptr;
  abi::Simulation::Instances* instances = InstancesOf(model_class);
  if (instances == nullptr) return;
  std::ranges::replace(evaluated_models, model, nullptr);
  // The next scenario does not start at this one's time.
  const bool was_last = std::ranges::all_of(evaluated_models, std::logical_not());
  if (was_last) followed.time = 0;
  if (borrower == model) {
    borrower = lender = nullptr;
    has_lost_borrower = true;
  }
  if (was_last || (last_advanced.context == ContextOf(model) && last_advanced.context != lender)) last_advanced = {};
  for (std::uint64_t* address : {&instances->latest, &instances->previous}) {
    if (*address == reinterpret_cast<std::uint64_t>(model)) *address = 0;
  }
}

void WatchTime(const TimeWatch& wanted, std::string_view clock) {
  watch = wanted;
  const Clock named = clock.empty() ? Clock() : FindClock(clock);
  if (named.signal != counted.signal) counted = named;
  __tine_watched_from = 0;
  if (!IsWatching() || &__tine_has_simulator != nullptr) return;
  FailTask(WatchedKey() +
           " can never be reached: the program has no Verilated model or SystemC library that tine-c++ compiled; "
           "compile that with tine-c++, or call tine::set_time");
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,modernize-avoid-c-arrays)

void CheckTimeAdvanced() {
  if (IsWatching() && last_seen == 0 && evaluations_seen > kMostIfItEndsAtZero) FailWithoutTime();
}

void NoteExitInSimulation() { __tine_simulation.is_exiting = 1; }

std::uint64_t LastTimeSeen() {
  return counted.signal != nullptr || is_set_by_program || __tine_time == 0 ? last_seen : __tine_time;
}

std::uint64_t TimeOfLastEvaluation() {
  return last_evaluated != 0 || IsWatching() || MayAlwaysAskTime() ? last_evaluated : kNever;
}

bool HasEvaluated() { return evaluations_seen != 0; }

}  // namespace tine::guest

void tine::set_time(std::uint64_t time) {
  guest::__tine_evaluation_ends(nullptr, nullptr);
  guest::is_set_by_program = true;
  guest::last_seen = time;
  __tine_watched_from = 0;
  guest::__tine_evaluation_begins(nullptr, nullptr);
}
