#pragma once

#include "runs/run/manifest.h"

namespace tine {

// Whether it, or any of its descendants, has been joined.
Result<bool> HasStepOf(const TaskId& task, const RunRecord& record, BlobSource& blobs);
// The same, or it had ended when the run was aborted.
Result<bool> HasTextOf(const TaskId& task, const RunRecord& record, BlobSource& blobs);

struct TestInList {
  std::uint32_t number = 0;
  std::string name;
};
// By its id or its name. It does not check the list, which for a long one takes most of the time.
Result<std::optional<TestInList>> FindTestInList(const JobSpec& job, BlobSource& source, const std::string& word);
// The record needs only that test's files.
Result<> ReadTextOfTest(const RunRecord& record, BlobSource& source, const TestInList& test, const TextVisitor& visit);

// Like ReadText for that task, but also for a run of a list, whose tests' text is among their files. There the root's
// is followed by each test's stdout and then its stderr, and a test's descendants have none apart from the test's.
// The record of a run that is going on has no test's text; see RunService::FetchTestLogs.
Result<> ReadTextOfTask(const Manifest& manifest, BlobSource& source, const TaskId& task, const TextVisitor& visit);

}  // namespace tine
