#include "runs/run/text_of_task.h"

#include "execute/task/test_list.h"

namespace tine {
namespace {

// A child that had ended is unfinished all the same, if an abort could not keep all of it.
Result<> CheckIsWhole(const TaskId& task, const RunRecord& record, BlobSource& source) {
  if (task.is_root()) return {};
  const TaskId child = task.AncestorAt(1).Name();
  for (const Leftover& leftover : TRY(ReadLeftovers(record, source))) {
    if (leftover.verdict != Leftover::Verdict::kUnfinished || leftover.reason.empty()) continue;
    if (child.number() < leftover.first || child.number() >= leftover.first + leftover.count) continue;
    return Fail(ErrorKind::kNotFound, "text of task {} may be missing: {}", child.ToString(), leftover.reason);
  }
  return {};
}

}  // namespace

Result<bool> HasStepOf(const TaskId& task, const RunRecord& record, BlobSource& blobs) {
  bool has = false;
  TRY(VisitSteps(record, blobs, [&](const Step& step) { has = has || task.Contains(step.task.Name()); }));
  return has;
}

Result<bool> HasTextOf(const TaskId& task, const RunRecord& record, BlobSource& blobs) {
  if (task.is_root() || (record.conflict && task.Contains(record.conflict->task.Name()))) return true;
  const std::uint32_t child = task.AncestorAt(1).number();
  for (const Leftover& leftover : TRY(ReadLeftovers(record, blobs))) {
    if (leftover.first == child && leftover.verdict != Leftover::Verdict::kUnfinished) return true;
  }
  return HasStepOf(task, record, blobs);
}

Result<std::optional<TestInList>> FindTestInList(const JobSpec& job, BlobSource& source, const std::string& word) {
  const std::optional<TaskId> id = TaskId::Parse(word);
  if (!job.tests || (id && id->depth() != 1)) return std::nullopt;
  const Bytes bytes = TRY(FileReader(source, *job.tests).ReadAll());
  const std::vector<ListedTest> tests = TRY(Decode<TestList>(bytes, "list of tests")).tests;
  const std::size_t number = id ? id->number() : std::ranges::find(tests, word, &ListedTest::name) - tests.begin();
  if (number >= tests.size()) return std::nullopt;
  return TestInList{static_cast<std::uint32_t>(number), tests[number].name};
}

Result<> ReadTextOfTest(const RunRecord& record, BlobSource& source, const TestInList& test, const TextVisitor& visit) {
  const TaskId task = TaskId::Root().Child(test.number);
  for (const abi::Stream stream : {abi::Stream::kStdout, abi::Stream::kStderr}) {
    const auto log = record.files.find(test.name + "/" + LogOf(stream));
    if (log == record.files.end()) continue;
    TRY(FileReader(source, log->second).ForEachChunk([&](ByteView text) { return visit(task, stream, text); }));
  }
  return {};
}

Result<> ReadTextOfTask(const Manifest& manifest, BlobSource& source, const TaskId& task, const TextVisitor& visit) {
  const RunRecord& record = manifest.record;
  TRY(ReadText(record, source, visit, {}, task));
  if (!manifest.spec.job.tests) return CheckIsWhole(task, record, source);
  if (task.depth() > 1) {
    return Fail(ErrorKind::kBadInput, "the text of task {} is part of its test's; give --task {}", task.ToString(),
                task.AncestorAt(1).ToString());
  }
  const TestList list = TRY(ReadTestList(manifest.spec.job, source));
  for (std::uint32_t number = 0; number < list.tests.size(); ++number) {
    if (task.is_root() || task.number() == number)
      TRY(ReadTextOfTest(record, source, {number, list.tests[number].name}, visit));
  }
  return CheckIsWhole(task, record, source);
}

}  // namespace tine
