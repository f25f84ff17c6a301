#include "execute/task/cancelled_test.h"

#include "base/memory/account.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/folders.h"

namespace tine {

Result<TaskResult> ResultOfCancelledTest(const RunContext& context, const TaskId& test,
                                         const Cancellation& cancellation, TaskHost& host) {
  const Account::Scope scope(&context.cache.account());
  AttemptBlobs blobs(context.cache);
  blobs.Begin(test, host);
  const TestList& list = *TRY(context.test_list->Read(context.job, blobs));
  if (test.number() >= list.tests.size()) {
    return Fail(ErrorKind::kBadInput, "the input log cancels task {}, which is no test", test.ToString());
  }
  ViewOfTest view = cancellation.view;
  view.test = list.tests[test.number()].name;
  for (const char* log : {kStdoutLog, kStderrLog}) view.files.try_emplace(log);
  const bool is_command = list.setups[list.tests[test.number()].setup].command.has_value();
  TaskResult result = {.outcome = Outcome::kFailed,
                       .exit_code = 1,
                       .reason = std::string(kCancelledBy) + cancellation.user,
                       .test = TestEnd{.is_command = is_command, .is_cancelled = true}};
  TRY(AddFilesOfView(view, test, blobs, result.files));
  return result;
}

Result<> AddFilesOfView(const ViewOfTest& view, const TaskId& maker, BlobSink& sink,
                        std::map<std::string, OutputFile>& outputs) {
  for (const auto& [name, part] : view.files) {
    const std::string path = view.test + "/" + name;
    if (RivalIn(outputs, path) == nullptr) outputs[path] = {maker, TRY(WriteFile(sink, part.bytes))};
  }
  return {};
}

}  // namespace tine
