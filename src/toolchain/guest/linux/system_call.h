// The program's system calls never reach a kernel. This folder answers them, as much of Linux as a task needs.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <type_traits>
#include <utility>

#include "toolchain/guest/gate.h"

namespace tine::guest {

// As entry.S pushes it.
struct SystemCall {
  long number;
  std::array<long, 6> arguments;

  // Calls `answer` with as many arguments as it takes, in its own types.
  template <class... Parameters>
  long operator()(long (*answer)(Parameters...)) const {
    return [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      return answer(As<Parameters>(arguments[kIndex])...);
    }(std::index_sequence_for<Parameters...>());
  }

  template <class T>
  static T As(long argument) {
    if constexpr (std::is_pointer_v<T>) {
      return reinterpret_cast<T>(argument);
    } else {
      return static_cast<T>(argument);
    }
  }
};

// A result, or minus an errno. Nothing if the call is not of that kind.
using Answer = std::optional<long>;
Answer AnswerDescriptorCall(const SystemCall& call);
Answer AnswerTransferCall(const SystemCall& call);
Answer AnswerPathCall(const SystemCall& call);
Answer AnswerFolderCall(const SystemCall& call);
Answer AnswerMemoryCall(const SystemCall& call);
Answer AnswerClockCall(const SystemCall& call);
Answer AnswerProcessCall(const SystemCall& call);
Answer AnswerSpawnCall(const SystemCall& call);
Answer AnswerSignalCall(const SystemCall& call);
Answer AnswerTimerCall(const SystemCall& call);
Answer AnswerWaitingCall(const SystemCall& call);

// For what Tine cannot do, if some kernels cannot either, and so callers have another way. Warns, and returns -error.
long Decline(std::string_view what, int error);
// For the rest.
[[noreturn]] void Refuse(std::string_view what, std::string_view remedy);

// After a wait that was no system call: looks at the timers, and delivers what is pending.
void DeliverSignalsThatCameDue();

// Between a fork and its exec, undoes what that child has done and calls `end` in its parent. Otherwise it just calls
// it.
[[noreturn]] void EndInParentProcess(void (*end)());

// As a child starts: it has its parent's protections and stack size, but no timer or pending signal.
void InheritProcess();

// Fills a result that the caller may have left out. Returns 0.
template <class T>
long Fill(T* result, const std::type_identity_t<T>& value) {
  if (result != nullptr) *result = value;
  return 0;
}

}  // namespace tine::guest
