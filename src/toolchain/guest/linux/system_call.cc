#include "toolchain/guest/linux/system_call.h"

#include <cerrno>

#include "toolchain/guest/ticks.h"

namespace tine::guest {

extern "C" long __tine_answer_syscall(const SystemCall& call) {
  SpendWork(abi::kWorkPerTick);  // The loop that makes it may be a library's.
  for (const auto answerer :
       {AnswerDescriptorCall, AnswerClockCall, AnswerPathCall, AnswerMemoryCall, AnswerProcessCall}) {
    if (const Answer answer = answerer(call)) return *answer;
  }
  return -ENOSYS;
}

}  // namespace tine::guest
