#pragma once

#include <functional>
#include <map>

#include "execute/tool/listed_tools.h"
#include "execute/tool/tool_process.h"

namespace tine {

// The tools that one attempt has running. They die with it.
class LiveTools final : public ToolSource {
 public:
  // Each may hold `most_bytes`. `meanwhile` is called a few times a second during a wait, and its error ends that.
  LiveTools(std::function<ListedTools()> listed, std::uint64_t most_bytes, std::function<Result<>()> meanwhile)
      : listed_(std::move(listed)), most_bytes_(most_bytes), meanwhile_(std::move(meanwhile)) {}

  bool Has(ToolId tool) const override { return tools_.contains(tool); }
  Result<> Repeat(const ToolExchange& logged) override;
  Result<ToolReply> Ask(const ToolCall& call) override;

  void StopAll();
  // Of all that it has started.
  std::chrono::nanoseconds processor_time() const;
  // The part of that which went on Repeat.
  std::chrono::nanoseconds repeated_time() const { return repeated_time_; }

 private:
  struct Tool {
    std::unique_ptr<ToolProcess> process;
    Bytes ahead;                             // What it wrote while it repeated, beyond all that has been compared.
    std::chrono::nanoseconds logged_wait{};  // At most how long the logged tool took over its next reply.
  };

  Result<ToolReply> Start(const ToolCall& call);
  Result<Tool*> Find(ToolId tool);
  void Stop(ToolId tool);
  Result<> AwaitOutput(Tool& tool, ByteView expected);

  const std::function<ListedTools()> listed_;
  const std::uint64_t most_bytes_;
  const std::function<Result<>()> meanwhile_;
  std::map<ToolId, Tool> tools_;
  std::chrono::nanoseconds time_of_stopped_{};
  std::chrono::nanoseconds repeated_time_{};
};

}  // namespace tine
