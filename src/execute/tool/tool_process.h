#pragma once

#include <memory>

#include "base/memory/ledger.h"
#include "base/process.h"
#include "execute/tool/exchange.h"
#include "execute/tool/holds.h"
#include "execute/tool/supervisor.h"

namespace tine {

// A confined tool, and the pipes to it. Destroying this kills all its processes. One thread at a time.
//
// Every error is kUnavailable. It has kToolUnfit if this node would do no better another time.
class ToolProcess {
 public:
  // `program` is as in ListedTools. This process's `main` must hand over to supervisor::Run.
  static Result<std::unique_ptr<ToolProcess>> Start(const std::string& program, std::vector<std::string> arguments,
                                                    std::uint64_t most_bytes, bool joins_streams = false);
  ~ToolProcess() { Stop(); }

  // It is sent during later waits.
  void AddInput(ByteView input, bool is_last);
  bool is_behind() const { return !unsent_.empty(); }
  // Returns when it has written or exited, or after `patience`; or once it is no longer behind, if `until_fed`.
  Result<ToolReply> Wait(std::chrono::nanoseconds patience, bool until_fed = false);
  // Waits until it is clear that the tool is not on its way out: it is blocked, or works on, or has exited soundly.
  // Returns at once if it has written nothing since the last call.
  Result<> Confirm();
  Hold held() const { return holds_.Total(); }
  // Whether it will do nothing more until it is given input.
  bool IsBlocked() const;
  void Stop();

  // Up to 50 ms behind, until it has exited or been stopped.
  std::chrono::nanoseconds processor_time() const { return std::chrono::nanoseconds(status().processor_ns); }
  std::unexpected<Error> FailAsUnfit(std::string_view trouble) const;

 private:
  explicit ToolProcess(std::string program) : program_(std::move(program)) {}

  supervisor::Status& status() const { return *reinterpret_cast<supervisor::Status*>(status_.bytes().data()); }
  void Feed();
  bool AwaitEnd(std::chrono::milliseconds patience) const;
  // Once the supervisor has ended.
  Result<ToolReply> Ending() const;

  const std::string program_;
  Mapping status_;
  Fd input_, output_, errors_, lifeline_;  // Each is closed at its end.
  std::optional<Process> supervisor_;
  Bytes unsent_;
  bool has_all_input_ = false;
  bool is_confirmed_ = true;
  Holds holds_;
  ledger::Charge charge_{ledger::CurrentTag()};
};

}  // namespace tine
