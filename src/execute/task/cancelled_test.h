// A cancelled test is not run. Its result is a function of its Cancellation, so it is as repeatable as any other.
#pragma once

#include "execute/task/runner.h"

namespace tine {

// How its reason begins. It is stored, so it must not change.
inline constexpr std::string_view kCancelledBy = "cancelled by ";

Result<TaskResult> ResultOfCancelledTest(const RunContext& context, const TaskId& test,
                                         const Cancellation& cancellation, TaskHost& host);

// Writes its files, and adds them to `outputs` in the folder of the test of that name.
Result<> AddFilesOf(const Cancellation& cancellation, const std::string& test_name, const TaskId& maker, BlobSink& sink,
                    std::map<std::string, OutputFile>& outputs);

// Makes one of Cancellation::long_logs of all that `read` gives its argument. kBadInput if that is over `most_bytes`.
using TakeBytes = std::function<Result<>(ByteView)>;
Result<Bytes> CompressLog(const std::function<Result<>(const TakeBytes&)>& read, std::uint64_t most_bytes);

}  // namespace tine
