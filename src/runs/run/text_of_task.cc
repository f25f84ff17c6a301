#include "runs/run/text_of_task.h"

#include "execute/task/test_list.h"

namespace tine {
namespace {

Result<> ReadTextOfTest(const RunRecord& record, BlobSource& source, const TestList& list, std::uint32_t number,
                        const TextVisitor& visit) {
  const TaskId task = TaskId::Root().Child(number);
  for (const abi::Stream stream : {abi::Stream::kStdout, abi::Stream::kStderr}) {
    const auto log = record.files.find(list.tests[number].name + "/" + LogOf(stream));
    if (log == record.files.end()) continue;
    TRY(FileReader(source, log->second).ForEachChunk([&](ByteView text) { return visit(task, stream, text); }));
  }
  return {};
}

}  // namespace

Result<> ReadTextOfTask(const Manifest& manifest, BlobSource& source, const TaskId& task, const TextVisitor& visit) {
  const RunRecord& record = manifest.record;
  TRY(ReadText(record, source, visit, {}, task));
  if (!manifest.spec.job.tests) return {};
  if (task.depth() > 1) {
    return Fail(ErrorKind::kBadInput, "the text of task {} is part of its test's; give --task {}", task.ToString(),
                task.AncestorAt(1).ToString());
  }
  const TestList list = TRY(ReadTestList(manifest.spec.job, source));
  for (std::uint32_t number = 0; number < list.tests.size(); ++number) {
    if (task.is_root() || task.number() == number) TRY(ReadTextOfTest(record, source, list, number, visit));
  }
  return {};
}

}  // namespace tine
