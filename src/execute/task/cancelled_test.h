// A cancelled test is not run. Its result is a function of its Cancellation, so it is as repeatable as any other.
#pragma once

#include "execute/task/runner.h"

namespace tine {

// How its reason begins. It is stored, so it must not change.
inline constexpr std::string_view kCancelledBy = "cancelled by ";

Result<TaskResult> ResultOfCancelledTest(const RunContext& context, const TaskId& test,
                                         const Cancellation& cancellation, TaskHost& host);

// Adds its files to `outputs`, in the folder of the test of that name. It writes only those whose bytes it has.
Result<> AddFilesOf(const Cancellation& cancellation, const std::string& test_name, const TaskId& maker, BlobSink& sink,
                    std::map<std::string, OutputFile>& outputs);

}  // namespace tine
