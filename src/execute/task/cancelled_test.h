// A cancelled test is not run. Its result is a function of its Cancellation, so it is as repeatable as any other.
#pragma once

#include "execute/task/runner.h"

namespace tine {

// How its reason begins. It is stored, so it must not change.
inline constexpr std::string_view kCancelledBy = "cancelled by ";

Result<TaskResult> ResultOfCancelledTest(const RunContext& context, const TaskId& test,
                                         const Cancellation& cancellation, TaskHost& host);

// Writes its files, and adds them to `outputs` in the test's folder.
Result<> AddFilesOfView(const ViewOfTest& view, const TaskId& maker, BlobSink& sink,
                        std::map<std::string, OutputFile>& outputs);

}  // namespace tine
