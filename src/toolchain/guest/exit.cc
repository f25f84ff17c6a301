#include "toolchain/guest/exit.h"

#include <cxxabi.h>

#include <algorithm>
#include <array>
#include <exception>
#include <typeinfo>

#include "tine/tine.h"
#include "toolchain/guest/branching.h"
#include "toolchain/guest/buffered_writers.h"
#include "toolchain/guest/counted_errors.h"
#include "toolchain/guest/freed_places.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/profiles.h"
#include "toolchain/guest/regexes.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/text.h"
#include "toolchain/guest/thread_keys.h"
#include "toolchain/guest/timeout.h"
#include "toolchain/guest/will.h"

namespace tine::guest {
namespace {

[[noreturn]] void Exit(const abi::Exit& exit) {
  CallNode(Call::kExit, exit);
  __builtin_trap();
}

struct FailedEnding {
  std::string_view reason;
  int exit_code = 0;
  bool is_flushing = false;
  bool has_begun_will = false;
  const void* stream = nullptr;  // The one being flushed.
  std::size_t spoiled_count = 0;
  std::array<const void*, 32> spoiled{};  // Those in which it has failed again.
};
constinit FailedEnding ending;

// Why a task called its handler of SIGABRT, or needed grace. It fails for that, whatever it does next.
struct AbortCause {
  std::uint64_t task_identity = 0;
  PrivateString reason;
  int signal = SIGABRT;
};
constinit Lazy<AbortCause> abort_cause;
bool HasAborted() { return abort_cause.made() && abort_cause->task_identity == task.identity; }

// Describing a failure and flushing the task's text are work too, and must not be cut short by a small cap.
void AllowTicksToFail() {
  constexpr std::int64_t kFewestTicks = 1 << 20, kMostTicksInPlaceOfTimeout = 1 << 26;
  ForgetTimers();
  ForgetTimeout();
  ForgetStreamCalls();
  is_work_counted = true;
  const std::int64_t most_ticks = ThisTest().has_timeout != 0 ? kMostTicksInPlaceOfTimeout : kNoTickCap;
  __tine_work_left = WorkWithin(std::clamp(task.tick_cap, kFewestTicks, most_ticks));
}

// Flushing can run the program's own stream buffers, and they can fail in turn. The first reason stands.
[[noreturn]] void Fail(std::string_view reason, int exit_code) {
  AllowTicksToFail();
  const HeldSignals held;
  bool flushes = true;
  if (!std::exchange(ending.is_flushing, true)) {
    ending.reason = HasAborted() ? abort_cause->reason : reason;
    ending.exit_code = HasAborted() ? 128 + abort_cause->signal : exit_code;
  } else if (ending.stream != nullptr && ending.spoiled_count < ending.spoiled.size()) {
    ending.spoiled[ending.spoiled_count++] = std::exchange(ending.stream, nullptr);
  } else {
    flushes = false;
  }
  SendText();
  if (flushes) task.is_root() ? FlushStreams() : FlushWriters();
  ending.stream = nullptr;
  const bool has_will = !task.is_root() && !std::exchange(ending.has_begun_will, true);
  const PrivateVector<char> will = has_will ? WriteWillOfFailure() : PrivateVector<char>();
  Exit({.failed = 1, .exit_code = ending.exit_code, .reason = ArrayOf(ending.reason), .message = ArrayOf(will)});
}

PrivateString DescribeLackOfTicks() {
  if (task.tick_cap == kNoTickCap) return "a loop or a string function would never end: is its length negative?";
  return "passed max_ticks (" + NumberText(task.tick_cap) + "): a loop may never end";
}

[[noreturn]] void FailForTicks() {
  AllowTicksToFail();
  FailTask(DescribeLackOfTicks(), SIGXCPU);
}

// For what calls abort on Linux.
[[noreturn]] void Abort(std::string_view reason) {
  if (!HasAborted() && !IsFailing() && HasAbortHandler()) {
    *abort_cause = {task.identity, PrivateString(reason)};
    RunAbortHandler();
  }
  FailTask(reason);
}

Ranges Union(std::span<const Range> some, std::span<const Range> others) {
  RangeSet all(PrivateMemory());
  for (const Range range : some) all.Add(range);
  for (const Range range : others) all.Add(range);
  return all.ToVector();
}

PrivateString DescribeCurrentException(const std::type_info& type) {
  const UncappedHeap uncapped;
  const char* name = __cxxabiv1::__cxa_demangle(type.name(), nullptr, nullptr, nullptr);
  PrivateString reason = PrivateString("uncaught exception ") + (name == nullptr ? type.name() : name);
  try {
    throw;
  } catch (const TaskFailed& failure) {
    return reason + ": task " + failure.task.c_str() + " failed: " + failure.what();
  } catch (const std::exception& exception) {
    return reason + ": " + exception.what();
  } catch (const char* text) {
    return reason + ": " + text;
  } catch (...) {
    return reason;
  }
}

}  // namespace

void FailTask(std::string_view reason, int signal) { Fail(reason, 128 + signal); }

bool IsFailing() { return ending.is_flushing; }

void DoomForTicks() {
  if (!HasAborted()) *abort_cause = {task.identity, DescribeLackOfTicks(), SIGXCPU};
}

bool MayFlush(const void* stream) {
  if (!IsFailing()) return true;
  if (std::ranges::count(ending.spoiled, stream) != 0) return false;
  ending.stream = stream;
  return true;
}

void OnFault() { FailTask(""); }

void ExitWithStatus(int status) {
  if (status != 0 || IsFailing() || HasAborted()) {
    BeforeStopping();
    const int low_byte = status & 0xFF;
    Fail(WithErrorCount("exit with status " + NumberText(status)), low_byte == 0 ? status : low_byte);
  }
  if (task.is_root()) {
    CheckTimeoutNow();
    BeforePassing();
    FlushStreams();
    Exit({});
  }
  if (task.origin->body.returns != detail::Returns::kNothing) FailTask("exit(0) instead of returning a value");
  FinishChild({});
}

void FinishChild(std::span<const char> value) {
  if (HasAborted()) FailTask("");
  CheckChildsTimeout();
  CheckNoErrorWasCounted();
  CheckNamedContainers();
  WriteChildsProfile();
  FlushWriters();
  if (task.origin->keeps_heap) UnbufferOwnFiles();
  FreeRegexCopies();
  Ranges librarys = task.origin->claims.Settle();
  if (const Range frames = UsedSignalStack(); !frames.empty()) librarys = Union(librarys, {&frames, 1});
  const Range slice = task.heap.slice();
  const std::optional<WrittenWill> will = WriteWill(value);
  std::span<const Range> dropped = will ? std::span(will->unused) : std::span(&slice, slice.empty() ? 0 : 1);
  Ranges both(PrivateMemory());
  if (!librarys.empty()) dropped = both = Union(librarys, dropped);
  SendFrees();
  if (!will) Exit({.drop = ArrayOf(dropped)});
  Exit({.message = ArrayOf(will->message), .drop = ArrayOf(dropped), .picks = ArrayOf(will->picks)});
}

extern "C" {

[[noreturn]] void __tine_out_of_ticks() {
  AllowTicksToFail();
  EndInParentProcess(FailForTicks);
}

// For the code that compiler/pass/assembly.h adds.
constinit std::uint64_t __tine_saved_register = 0;
[[noreturn, gnu::force_align_arg_pointer]] void __tine_out_of_ticks_unaligned() { __tine_out_of_ticks(); }

[[noreturn]] void __wrap___assert_fail(const char* expression, const char* file, unsigned line, const char*) {
  Abort(PrivateString("assert(") + expression + ") failed at " + file + ":" + NumberText(line));
}

[[noreturn]] void __wrap___stack_chk_fail() { Abort("stack smashing detected"); }

// Exit handlers and static destructors belong to the root. A child runs none.
[[noreturn]] void __real_exit(int status);
[[noreturn]] void __wrap_exit(int status) {
  NoteExitInSimulation();
  if (task.is_root()) __real_exit(status);
  ExitWithStatus(status);
}

[[noreturn, gnu::weak]] void __real_quick_exit(int status);
[[noreturn]] void __wrap_quick_exit(int status) {
  if (task.is_root()) __real_quick_exit(status);
  ExitWithStatus(status);
}

// The library would jump to the root's first frame, and the child would then write all over the root's stack.
[[noreturn, gnu::weak]] void __real_pthread_exit(void* value);
[[noreturn]] void __wrap_pthread_exit(void* value) {
  if (!task.is_root()) ExitWithStatus(0);
  DestroyChildrensKeysAtThreadExit();
  __real_pthread_exit(value);
}

// The library's fallback is a pool on the root's heap, in which siblings would conflict.
void* __real___cxa_allocate_exception(std::size_t size);
void* __wrap___cxa_allocate_exception(std::size_t size) {
  const UncappedHeap uncapped;
  return __real___cxa_allocate_exception(size);
}

// With frames registered, each task's first throw would sort them all into a table on the heap. Without, the unwinder
// uses the linker's table.
void __wrap___register_frame_info(const void*, void*) {}
void* __wrap___deregister_frame_info(const void*) { return nullptr; }

}  // extern "C"
}  // namespace tine::guest

void tine::detail::Return(const void* value, std::size_t size) {
  guest::FinishChild({static_cast<const char*>(value), size});
}

// Replaces the C++ library's default for std::terminate.
void __gnu_cxx::__verbose_terminate_handler() {
  const std::type_info* type = __cxxabiv1::__cxa_current_exception_type();
  if (type == nullptr) tine::guest::Abort("std::terminate was called");
  tine::guest::Abort(tine::guest::DescribeCurrentException(*type));
}
