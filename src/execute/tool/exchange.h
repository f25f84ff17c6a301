// What a task says to a tool, and what comes back. Both are logged: the reply for replays, and the call so that a fresh
// tool can be brought to the same state. See abi::UseTool.
#pragma once

#include <chrono>

#include "abi/tools.h"
#include "base/bytes.h"
#include "base/error.h"

namespace tine {

enum class ToolId : std::uint64_t {};  // The process id that its task knows it by.

struct ToolCall {
  ToolId tool{};
  abi::ToolAction action{};
  Bytes input;
  std::chrono::nanoseconds patience{};
  TINE_FIELDS(tool, action, input, patience)
  bool operator==(const ToolCall&) const = default;
};

struct ToolReply {
  abi::ToolState state{};
  std::uint8_t exit_status = 0;
  Bytes output;
  Bytes errors;
  TINE_FIELDS(state, exit_status, output, errors)
  bool operator==(const ToolReply&) const = default;
};

struct ToolExchange {
  ToolCall call;
  ToolReply reply;
  TINE_FIELDS(call, reply)
  bool operator==(const ToolExchange&) const = default;
};

// Where one attempt's new replies come from. Each call may block.
class ToolSource {
 public:
  virtual ~ToolSource() = default;
  // Whether this attempt has started it.
  virtual bool Has(ToolId tool) const = 0;
  // Makes a logged call again. Fails unless the tool writes the same to its stdout, in whatever pieces.
  virtual Result<> Repeat(const ToolExchange& logged, bool is_ancestors) = 0;
  virtual Result<ToolReply> Ask(const ToolCall& call) = 0;
  // Before its replies are committed. Fails if one may have been the last words of a tool that was killed or is
  // missing.
  virtual Result<> Confirm() = 0;
};

// See TaskLog::UseTool.
struct ToolUse {
  ToolCall call;
  std::vector<std::uint64_t> earlier_calls;  // As in abi::UseTool.
  ToolSource& source;

  ToolReply reply;                 // Out.
  std::uint64_t logged_bytes = 0;  // Out: what tools have added to the log since the last use.
};

}  // namespace tine
