#include "execute/tool/live_tools.h"

#include <algorithm>
#include <ranges>

#include "base/error_code.h"
#include "base/quoted.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using abi::ToolAction;
using abi::ToolState;
using std::chrono::nanoseconds;

constexpr nanoseconds kLongestSleep = 100ms;
// A fresh tool that has done nothing for this much longer than the logged one took is waiting for input.
constexpr nanoseconds kLongestIdleness = 10s;
constexpr nanoseconds kWaitBetweenLooksForDeadlock = 1s;
// The logged tool had no more unread than a pipe holds.
constexpr std::size_t kMostErrorBytesAhead = 512 << 10;

}  // namespace

Result<ToolReply> LiveTools::Ask(const ToolCall& call) {
  if (IsStart(call.action)) return Start(call);
  if (call.action == ToolAction::kStop) {
    if (Has(call.tool)) TRY(tools_.at(call.tool).process->Confirm());
    Stop(call.tool);
    return ToolReply{.state = ToolState::kExited};
  }
  Tool& tool = *TRY(Find(call.tool));
  const bool until_fed = tool.process->is_behind();
  tool.process->AddInput(call.input, call.action == ToolAction::kEndInput);
  if (!tool.ahead.empty() || !tool.errors_ahead.empty()) {
    return ToolReply{.output = std::exchange(tool.ahead, {}), .errors = std::exchange(tool.errors_ahead, {})};
  }
  for (nanoseconds left = std::max(call.patience, 0ns);; left -= kLongestSleep) {
    ToolReply reply = TRY(tool.process->Wait(std::min(left, kLongestSleep), until_fed));
    tool.AddErrors(reply.errors);
    reply.errors = std::exchange(tool.errors_ahead, {});
    const bool has_exited = reply.state == ToolState::kExited;
    const bool is_fed = until_fed && reply.state == ToolState::kRunning;
    if (has_exited) Stop(call.tool);
    if (has_exited || is_fed || !reply.output.empty() || !reply.errors.empty() || left <= kLongestSleep) return reply;
    TRY(meanwhile_());
  }
}

Result<> LiveTools::Repeat(const ToolExchange& logged, bool is_ancestors) {
  const ToolCall& call = logged.call;
  TRY(meanwhile_());
  if (IsStart(call.action)) {
    if (TRY(Start(call)).state != ToolState::kNotListed) return {};
    const std::string_view words = AsText(call.input);
    return Fail(ErrorKind::kUnavailable, ErrorCode::kToolUnfit,
                "the tool {} is no longer listed; see `tine cluster tools`", Quoted(words.substr(0, words.find('\0'))));
  }
  Tool& tool = *TRY(Find(call.tool));
  tool.process->AddInput(call.input, call.action == ToolAction::kEndInput);
  tool.logged_wait += std::clamp<nanoseconds>(call.patience, 0s, 1h);
  tool.logged_errors.Advance(logged.reply.errors);
  tool.AddErrors({});
  TRY(AwaitOutput(tool, logged.reply.output));
  if (!logged.reply.output.empty()) tool.logged_wait = {};
  if (is_ancestors) tool.ancestors_time = tool.process->processor_time();
  return {};
}

void LiveTools::Tool::AddErrors(ByteView errors) {
  Append(errors_ahead, errors);
  errors_ahead = ToBytes(repeated_errors.Advance(errors_ahead, logged_errors));
}

Result<> LiveTools::Confirm() {
  for (auto& [id, tool] : tools_) {
    if (confirmation_) confirmation_ = tool.process->Confirm();
  }
  return confirmation_;
}

void LiveTools::NoteVainWait(nanoseconds length) {
  const nanoseconds time = processor_time();
  vain_wait_ = std::exchange(processor_time_before_wait_, time) == time ? vain_wait_ + length : 0ns;
  if (vain_wait_ < kWaitBetweenLooksForDeadlock) return;
  const auto is_blocked = [](const Tool& tool) { return tool.process->IsBlocked(); };
  if (std::ranges::all_of(tools_ | std::views::values, is_blocked)) final_charged_time_ += vain_wait_;
  vain_wait_ = {};
}

Result<> LiveTools::AwaitOutput(Tool& tool, ByteView expected) {
  nanoseconds idle{}, time_seen{};
  while (idle <= tool.logged_wait + kLongestIdleness) {
    const auto [unmatched, rest] = std::ranges::mismatch(tool.ahead, expected);
    tool.ahead.erase(tool.ahead.begin(), unmatched);
    expected = {rest, expected.end()};
    if (expected.empty()) return {};
    if (!tool.ahead.empty() || tool.errors_ahead.size() > kMostErrorBytesAhead) break;
    ToolReply reply = TRY(tool.process->Wait(kLongestSleep));
    if (reply.state == ToolState::kExited) break;
    tool.ahead = std::move(reply.output);
    tool.AddErrors(reply.errors);
    if (!tool.ahead.empty()) continue;
    const nanoseconds time = tool.process->processor_time();
    idle = std::exchange(time_seen, time) == time && reply.errors.empty() ? idle + kLongestSleep : 0ns;
    TRY(meanwhile_());
  }
  return tool.process->FailAsUnfit(
      std::string("was started again and fed its logged input, but replied otherwise; every node needs the same "
                  "version of it, and its replies must depend on its input alone") +
      (tool.joins_streams ? ". So must its stderr, unless that is sent elsewhere than its stdout" : ""));
}

Result<ToolReply> LiveTools::Start(const ToolCall& call) {
  std::vector<std::string> words;
  for (const auto word : std::views::split(AsText(call.input), '\0')) words.emplace_back(word.begin(), word.end());
  const std::optional<std::string> program = words.size() < 2 ? std::nullopt : TRY(find_(words.front()));
  if (!program) return ToolReply{.state = ToolState::kNotListed};
  if (std::ssize(tools_) >= abi::kMostRunningTools) {
    return Fail(ErrorKind::kAbort, "a task has more than {} tools running", abi::kMostRunningTools);
  }
  const bool joins = call.action == ToolAction::kStartJoined;
  auto process = TRY(ToolProcess::Start(*program, {words.begin() + 1, words.end() - 1}, most_bytes_, joins));
  tools_[call.tool] = {.process = std::move(process), .joins_streams = joins};
  return ToolReply();
}

Result<LiveTools::Tool*> LiveTools::Find(ToolId tool) {
  if (const auto found = tools_.find(tool); found != tools_.end()) return &found->second;
  return Fail(ErrorKind::kAbort, "a task spoke to a tool that it has not started");
}

void LiveTools::Stop(ToolId tool) {
  const auto stopped = tools_.extract(tool);
  if (!stopped) return;
  stopped.mapped().process->Stop();
  time_of_stopped_ += stopped.mapped().process->processor_time();
  final_charged_time_ += stopped.mapped().charged_time();
  held_by_stopped_ += stopped.mapped().process->held().time;
}

void LiveTools::StopAll() {
  while (!tools_.empty()) Stop(tools_.begin()->first);
}

nanoseconds LiveTools::processor_time() const {
  nanoseconds time = time_of_stopped_;
  for (const auto& [id, tool] : tools_) time += tool.process->processor_time();
  return time;
}

nanoseconds LiveTools::charged_time() const {
  nanoseconds time = final_charged_time_;
  for (const auto& [id, tool] : tools_) time += tool.charged_time();
  return time;
}

nanoseconds LiveTools::Tool::charged_time() const {
  return std::max(process->processor_time() - ancestors_time - process->held().work, 0ns);
}

nanoseconds LiveTools::TakeHeldTime() {
  nanoseconds time = held_by_stopped_;
  for (const auto& [id, tool] : tools_) time += tool.process->held().time;
  return time - std::exchange(held_when_taken_, time);
}

}  // namespace tine
