#include "execute/task/cancelled_test.h"

#include <zstd.h>

#include "base/memory/account.h"
#include "base/relative_name.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/folders.h"

namespace tine {
namespace {

Result<FileRef> WriteDecompressed(ByteView frame, BlobSink& sink) {
  constexpr std::uint64_t kMostBytes = 16ULL << 30;
  const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) return Fail(ErrorKind::kUnavailable, "there is no memory to read a cancelled test's log");
  FileWriter writer(sink);
  Bytes chunk(kChunkBytes);
  ZSTD_inBuffer in{frame.data(), frame.size(), 0};
  for (std::uint64_t size_bytes = 0, left = 1; left != 0;) {
    ZSTD_outBuffer out{chunk.data(), chunk.size(), 0};
    left = ZSTD_decompressStream(context.get(), &out, &in);
    size_bytes += out.pos;
    if (ZSTD_isError(left) != 0 || (left != 0 && out.pos == 0 && in.pos == in.size) || size_bytes > kMostBytes) {
      return Fail(ErrorKind::kBadInput, "the input log has a malformed log of a cancelled test");
    }
    TRY(writer.Append(ByteView(chunk).first(out.pos)));
  }
  return std::move(writer).Finish();
}

}  // namespace

Result<TaskResult> ResultOfCancelledTest(const RunContext& context, const TaskId& test,
                                         const Cancellation& cancellation, TaskHost& host) {
  const Account::Scope scope(&context.cache.account());
  AttemptBlobs blobs(context.cache);
  blobs.Begin(test, host);
  const TestList& list = *TRY(context.test_list->Read(context.job, blobs));
  if (test.number() >= list.tests.size()) {
    return Fail(ErrorKind::kBadInput, "the input log cancels task {}, which is no test", test.ToString());
  }
  const bool is_command = list.setups[list.tests[test.number()].setup].command.has_value();
  TaskResult result = {.outcome = Outcome::kFailed,
                       .exit_code = 1,
                       .reason = std::string(kCancelledBy) + cancellation.user,
                       .test = TestEnd{.is_command = is_command, .is_cancelled = true}};
  TRY(AddFilesOf(cancellation, list.tests[test.number()].name, test, blobs, result.files));
  return result;
}

Result<> AddFilesOf(const Cancellation& cancellation, const std::string& test_name, const TaskId& maker, BlobSink& sink,
                    std::map<std::string, OutputFile>& outputs) {
  std::map<std::string, FileRef> files = {{kStdoutLog, {}}, {kStderrLog, {}}};
  for (const auto& [name, part] : cancellation.view.files) files[name] = TRY(WriteFile(sink, part.bytes));
  for (const auto& [name, frame] : cancellation.long_logs) {
    if (IsPlainRelativeName(name)) files[name] = TRY(WriteDecompressed(frame, sink));
  }
  for (const auto& [name, file] : cancellation.files) {
    if (IsPlainRelativeName(name)) files[name] = file;
  }
  for (const auto& [name, file] : files) {
    const std::string path = fmt::format("{}/{}", test_name, name);
    if (RivalIn(outputs, path) == nullptr) outputs[path] = {maker, file};
  }
  return {};
}

}  // namespace tine
