#include "execute/task/tool_calls.h"

#include <algorithm>

#include "base/profile/stopwatch.h"

namespace tine {

Result<Bytes> ServeToolCall(const abi::UseTool& given, const GuestMemory& guest, TaskLog& log, LiveTools& source,
                            EarlyCommits& commits) {
  if (given.action > abi::ToolAction::kLast || given.input.size > abi::kMostToolInputBytes) {
    throw TaskFault{"the task made a call to a tool that its node does not know"};
  }
  const PhaseScope phase(Phase::kProgram);
  ToolUse use{.call = {ToolId{given.tool}, given.action, ToBytes(AsBytes(TRY(guest.ReadText(given.input)))),
                       std::chrono::nanoseconds(given.patience)},
              .earlier_calls = TRY(guest.Read(given.earlier_calls)),
              .source = source};
  TRY(log.UseTool(use));
  const ToolReply& reply = use.reply;
  const bool was_vain =
      given.waits_for_ever != 0 && reply.output.empty() && reply.errors.empty() && source.Has(use.call.tool);
  commits.OnToolCall(was_vain && use.call.input.empty() && reply.state != abi::ToolState::kExited);
  if (was_vain) {
    source.NoteVainWait(std::clamp<std::chrono::nanoseconds>(use.call.patience, {}, std::chrono::hours(1)));
  }
  Bytes answer = ToBytes(
      BytesOf(abi::ToolReport{static_cast<std::uint32_t>(reply.output.size()), reply.exit_status, reply.state}));
  Append(answer, reply.output);
  Append(answer, reply.errors);
  if (answer.size() <= given.room.size) TRY(guest.Write(given.room.address, answer));
  return answer;
}

}  // namespace tine
