#include "runs/run/cause.h"

#include <algorithm>
#include <ranges>

#include "execute/judge/line_search.h"
#include "execute/judge/simulator_error.h"
#include "execute/task/test_list.h"

namespace tine {
namespace {

bool IsExit(std::string_view reason) { return reason.starts_with("exit with status"); }

Cause FindCulprit(std::string_view reason, const std::vector<Step>& steps) {
  // A task's own joins come before the join of it, so going backwards meets each culprit after its parent.
  Cause cause{TaskId::Root(), std::string(reason)};
  for (const Step& step : steps | std::views::reverse) {
    if (step.failure && cause.reason.contains(fmt::format("TaskFailed: task {} failed: ", step.task.ToString()))) {
      cause = {step.task, *step.failure};
    }
  }
  if (!cause.task.is_root() || !IsExit(cause.reason)) return cause;
  // A test may pass although a child of its has failed.
  auto first =
      std::ranges::find_if(steps, [](const Step& step) { return step.failure && step.test && !step.test->is_waived; });
  if (first == steps.end())
    first = std::ranges::find_if(steps, [](const Step& step) { return step.failure.has_value(); });
  return first == steps.end() ? cause : Cause{first->task, *first->failure, first->test && first->test->is_command};
}

Result<std::optional<std::string>> ExcuseOfBoot(const JobSpec& job, BlobSource& source) {
  if (!job.tests) return std::nullopt;
  const TestList list = TRY(ReadTestList(job, source));
  return list.boot ? list.setups[list.boot->setup].excuse : std::nullopt;
}

Result<std::string> FindSimulatorError(const TaskId& task, const std::vector<TextPiece>& text,
                                       const std::optional<std::string>& excuse, BlobSource& source) {
  LineSearch search(std::nullopt, std::nullopt);
  search.Excuse(excuse);
  search.BeginFile("");
  SimulatorErrorFinder finder([&](std::string_view line) {
    const std::string_view error = SimulatorErrorWithin(line);
    if (error.empty() || !excuse) return error;
    search.Add(std::string(line) + '\n');
    return search.is_decided() ? error : std::string_view();
  });
  for (const TextPiece& piece : text) {
    if (piece.task == task && !finder.is_decided())
      finder.Add(piece.stream, AsText(TRY(piece.text.Read(source)).bytes()));
  }
  return std::move(finder).Finish();
}

// Its last line on stderr.
Result<std::string> FindLastWords(const TaskId& task, const std::vector<TextPiece>& text, BlobSource& source) {
  const auto last = std::find_if(text.rbegin(), text.rend(), [&](const TextPiece& piece) {
    return piece.task == task && piece.stream == abi::Stream::kStderr;
  });
  if (last == text.rend()) return std::string();
  const Blob blob = TRY(last->text.Read(source));
  std::string_view words = AsText(blob.bytes());
  words = words.substr(0, words.find_last_not_of('\n') + 1);
  return std::string(words.substr(words.rfind('\n') + 1, Step::kMostFailureBytes));
}

}  // namespace

bool HasJustSaidWhy(std::string_view reason) { return IsExit(reason) || reason.starts_with("abort"); }

std::string WithLastWords(std::string reason, std::string_view words) {
  if (!words.empty()) reason.append(", after: ").append(words);
  return reason;
}

Result<Cause> FindCause(std::string_view reason, const Transcript& transcript, const JobSpec& job, BlobSource& source) {
  Cause cause = FindCulprit(reason, transcript.steps);
  const std::optional<std::string> excuse = cause.task.is_root() ? TRY(ExcuseOfBoot(job, source)) : std::nullopt;
  if (const std::string error = TRY(FindSimulatorError(cause.task, transcript.text, excuse, source)); !error.empty()) {
    cause.reason = WithSimulatorError(std::move(cause.reason), error);
  } else if (HasJustSaidWhy(cause.reason)) {
    const std::string words = TRY(FindLastWords(cause.task, transcript.text, source));
    cause.reason = WithLastWords(std::move(cause.reason), words);
  }
  return cause;
}

}  // namespace tine
