#include "guest/linux/system_call.h"

#include <cerrno>

namespace tine::guest {

extern "C" long __tine_answer_syscall(const SystemCall& call) {
  for (const auto answerer :
       {AnswerDescriptorCall, AnswerClockCall, AnswerPathCall, AnswerMemoryCall, AnswerProcessCall}) {
    if (const Answer answer = answerer(call)) return *answer;
  }
  return -ENOSYS;
}

}  // namespace tine::guest
