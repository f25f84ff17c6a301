#pragma once

#include <functional>
#include <map>

#include "execute/tool/listed_tools.h"
#include "execute/tool/stream_position.h"
#include "execute/tool/tool_process.h"

namespace tine {

// The tools that one attempt has running. They die with it.
class LiveTools final : public ToolSource {
 public:
  using Finder = std::function<Result<std::optional<std::string>>(const std::string& name)>;  // See ListedTools::Find.

  // Each may hold `most_bytes`. `meanwhile` is called a few times a second during a wait, and its error ends that.
  LiveTools(Finder find, std::uint64_t most_bytes, std::function<Result<>()> meanwhile)
      : find_(std::move(find)), most_bytes_(most_bytes), meanwhile_(std::move(meanwhile)) {}

  bool Has(ToolId tool) const override { return tools_.contains(tool); }
  Result<> Repeat(const ToolExchange& logged, bool is_ancestors) override;
  Result<ToolReply> Ask(const ToolCall& call) override;
  Result<> Confirm() override;
  // See abi::Call::kTakeHeldTime.
  std::chrono::nanoseconds TakeHeldTime();
  // What Confirm last gave. A failure stands.
  const Result<>& confirmation() const { return confirmation_; }

  // The task has waited this long for a reply that did not come, and nothing else can end its wait.
  void NoteVainWait(std::chrono::nanoseconds length);

  void StopAll();
  // Of all that it has started.
  std::chrono::nanoseconds processor_time() const;
  // What counts towards the task's timeout: that, without the repeating of its ancestors' calls or the work in Holds,
  // and with the time in which it and its tools all waited for each other.
  std::chrono::nanoseconds charged_time() const;
  // The part of that which an attempt that went on from here would not spend again. A fresh tool redoes all its work.
  std::chrono::nanoseconds final_charged_time() const { return final_charged_time_; }

 private:
  struct Tool {
    std::unique_ptr<ToolProcess> process;
    Bytes ahead;                             // What it wrote while it repeated, beyond all that has been compared.
    std::chrono::nanoseconds logged_wait{};  // At most how long the logged tool took over its next reply.
    StreamPosition logged_errors, repeated_errors;
    Bytes errors_ahead;  // Of its stderr, beyond `logged_errors`.
    std::chrono::nanoseconds ancestors_time{};
    bool joins_streams = false;

    std::chrono::nanoseconds charged_time() const;
    // Keeps those of them, and of `errors_ahead`, that the log does not have.
    void AddErrors(ByteView errors);
  };

  Result<ToolReply> Start(const ToolCall& call);
  Result<Tool*> Find(ToolId tool);
  void Stop(ToolId tool);
  Result<> AwaitOutput(Tool& tool, ByteView expected);

  const Finder find_;
  const std::uint64_t most_bytes_;
  const std::function<Result<>()> meanwhile_;
  std::map<ToolId, Tool> tools_;
  std::chrono::nanoseconds time_of_stopped_{}, held_by_stopped_{}, held_when_taken_{};
  std::chrono::nanoseconds final_charged_time_{};
  std::chrono::nanoseconds vain_wait_{}, processor_time_before_wait_{};
  Result<> confirmation_;
};

}  // namespace tine
