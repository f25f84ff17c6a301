// The table of system calls, and what their handlers have in common.
#pragma once

#include <sys/syscall.h>
#include <array>
#include <utility>
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

// Not errnos. The first is for WaitUntil alone; the second says that the thread's registers have been replaced.
inline constexpr int kMustWait = 1000;
inline constexpr int kNoResult = 1001;

class CallTable {
 public:
  using Arguments = std::array<std::uint64_t, 7>;
  using Handler = CallResult (*)(const Arguments&);

  // Each parameter of the function is an integer or a User.
  template <auto kFunction>
  void Add(int number) {
    handlers_[number] = [](const Arguments& arguments) { return Apply(kFunction, arguments); };
  }
  // For an older call, such as `mkdir`, that is a newer one with AT_FDCWD first, and only that many other arguments.
  template <auto kFunction, int kCount>
  void AddInWorkingFolder(int number) {
    handlers_[number] = [](const Arguments& arguments) {
      Arguments shifted = {static_cast<std::uint64_t>(AT_FDCWD)};
      std::copy_n(arguments.begin(), kCount, shifted.begin() + 1);
      return Apply(kFunction, shifted);
    };
  }

  // Null if there is none.
  Handler Find(std::uint64_t number) const { return number < handlers_.size() ? handlers_[number] : nullptr; }

 private:
  template <class... Parameters>
  static CallResult Apply(CallResult (*function)(Parameters...), const Arguments& arguments) {
    return [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      return function(Parameters(arguments[kIndex])...);
    }(std::index_sequence_for<Parameters...>());
  }

  std::array<Handler, 512> handlers_{};
};

void AddMemoryCalls(CallTable& table);
void AddLifeCalls(CallTable& table);
void AddWaitCalls(CallTable& table);
void AddExecCalls(CallTable& table);
void AddIdentityCalls(CallTable& table);
void AddHostCalls(CallTable& table);
void AddSignalCalls(CallTable& table);
void AddTimeCalls(CallTable& table);
void AddFutexCalls(CallTable& table);
void AddDescriptorCalls(CallTable& table);
void AddTransferCalls(CallTable& table);
void AddSpliceCalls(CallTable& table);
void AddProcessDescriptorCalls(CallTable& table);
void AddNameCalls(CallTable& table);
void AddAttributeCalls(CallTable& table);
void AddPollCalls(CallTable& table);
void AddEpollCalls(CallTable& table);
void AddEventCalls(CallTable& table);
void AddSocketCalls(CallTable& table);

// For a call that has nothing to do here.
inline CallResult Succeed() { return 0; }
template <int kError>
CallResult Refuse() {
  return Error(kError);
}

// What a handler returns if it cannot finish yet. It is called again, with the same arguments, once `is_ready` holds,
// the call's deadline has come or a signal may end the call. `is_ready` is tried from any process, so it must not look
// at the command's memory.
inline std::unexpected<int> WaitUntil(std::function<bool()> is_ready, OnSignal on_signal = OnSignal::kMayRestart) {
  ThisCall().is_ready = std::move(is_ready);
  ThisCall().on_signal = on_signal;
  return Error(kMustWait);
}

// Only the first attempt at a call sets it.
inline void SetDeadline(Nanoseconds from_now) {
  if (!ThisCall().is_repeated) ThisCall().deadline = Later(Now(), from_now);
}
inline bool IsPastDeadline() { return Now() >= ThisCall().deadline; }
inline Nanoseconds TimeToDeadline() { return IsPastDeadline() ? 0 : ThisCall().deadline - Now(); }

}  // namespace tine::kernel
