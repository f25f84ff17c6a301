#include "tools/report/test_cases.h"

#include <algorithm>

#include "data/store/file_cursor.h"
#include "execute/task/simulator_error.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

constexpr std::uint32_t kMostUnfinishedListedApart = 100'000;

bool IsBelowRoot(const TaskId& task) { return !task.empty() && !task.is_root(); }

class Cases {
 public:
  // That of the root's child which is, or contains, `task`.
  TestCase& Of(const TaskId& task) {
    const auto [found, is_new] = by_task_.try_emplace(task.AncestorAt(1).Name());
    if (is_new) found->second = &cases_.emplace_back(found->first);
    return *found->second;
  }

  void Add(const Leftover& leftover, const std::string& why_aborted) {
    const bool is_series = leftover.count > kMostUnfinishedListedApart;
    for (std::uint32_t i = 0; i < (is_series ? 1 : leftover.count); ++i) {
      TestCase& test = Of(TaskId::Root().Child(leftover.first + i));
      if (is_series) test.count = leftover.count;
      if (leftover.verdict == Leftover::Verdict::kFailed) test.failure = leftover.reason;
      if (leftover.verdict != Leftover::Verdict::kUnfinished) continue;
      test.error = leftover.reason.empty() ? "unfinished when the run was aborted: " + why_aborted : leftover.reason;
    }
  }

  void Add(const TaskId& writer, const Stretch& stretch) {
    std::vector<Stretch>& text = Of(writer).text;
    if (text.empty() || text.back().stream != stretch.stream || text.back().end != stretch.begin) {
      text.push_back(stretch);
    }
    text.back().end = stretch.end;
  }

  std::deque<TestCase> Take() && { return std::move(cases_); }

 private:
  std::deque<TestCase> cases_;
  std::map<TaskId, TestCase*> by_task_;
};

Result<> AddSimulatorErrors(std::deque<TestCase>& cases, const RunRecord& record, BlobSource& blobs) {
  FileCursor out(blobs, record.stdout_text);
  FileCursor err(blobs, record.stderr_text);
  for (TestCase& test : cases) {
    if (!test.failure) continue;
    SimulatorErrorFinder finder;
    for (auto [stream, offset, end] : test.text) {
      while (offset < end && !finder.is_decided()) {
        const ByteView piece = TRY((stream == abi::Stream::kStdout ? out : err).ReadUpTo(offset, end - offset));
        finder.Add(stream, AsText(piece));
        offset += piece.size();
      }
    }
    test.failure = WithSimulatorError(*std::move(test.failure), std::move(finder).Finish());
  }
  return {};
}

TestCase CaseOfRoot(const RunRecord& record) {
  if (!IsAnswer(record.status)) {
    return {.task = TaskId::Root(), .error = fmt::format("the run was {}: {}", ToString(record.status), record.reason)};
  }
  return {.task = TaskId::Root(), .failure = record.conflict ? DescribeCause(record) : record.cause.reason};
}

}  // namespace

Result<std::deque<TestCase>> ListTestCases(const RunRecord& record, BlobSource& blobs) {
  Cases found;
  TRY(VisitSteps(record, blobs, [&](Step step) {
    if (IsBelowRoot(step.task) && step.task.depth() == 1) found.Of(step.task).failure = std::move(step.failure);
  }));
  if (record.conflict && IsBelowRoot(record.conflict->task)) {
    found.Of(record.conflict->task).failure = DescribeCause(record);
  }
  for (const Leftover& leftover : TRY(ReadLeftovers(record, blobs))) found.Add(leftover, record.reason);

  SequenceReader<TextSpan> spans(blobs, record.text_spans, "index of text");
  TextPosition position;
  while (const std::optional<TextSpan> span = TRY(spans.Next())) {
    const Stretch stretch{span->stream, position[span->stream], position[span->stream] += span->size};
    if (IsBelowRoot(span->task)) found.Add(span->task, stretch);
  }

  std::deque<TestCase> cases = std::move(found).Take();
  TRY(AddSimulatorErrors(cases, record, blobs));
  // An aborted run must show an error even beside failures, since more tests might have come.
  const auto tells = [&](const TestCase& test) { return IsAnswer(record.status) ? !test.is_green() : !!test.error; };
  if (record.status != RunStatus::kOk && std::ranges::none_of(cases, tells)) cases.push_back(CaseOfRoot(record));
  return cases;
}

std::string NameChildren(const TaskId& first, std::uint32_t count) {
  if (count == 1) return first.ToString();
  return fmt::format("{} to {}", first.ToString(), first.Parent().Child(first.number() + count - 1).ToString());
}

}  // namespace tine
