#include "compute/engine/test_log_copier.h"

#include "execute/task/test_list.h"

namespace tine {
namespace {

// Each may wait long for a node that has died, on a thread that other requests need.
constexpr std::size_t kMostCopiesAtOnce = 4;

// A test's files are in a folder of its name, which has no '/'.
OutputFile FindLog(const std::map<std::string, OutputFile>& files, abi::Stream stream) {
  for (const auto& [name, file] : files) {
    if (std::string_view(name).substr(name.find('/') + 1) == LogOf(stream)) return file;
  }
  return {};
}

}  // namespace

Result<std::optional<TestLogs>> TestLogCopier::Copy(std::uint32_t number, std::uint64_t free_bytes,
                                                    const std::stop_token& stop) {
  if (const MutexLock lock(mutex_); copied_.contains(number)) return copied_.at(number);
  const std::optional<LedRun::ChildFiles> child = TRY(run_.FilesOfChild(number, stop));
  if (!child) return std::nullopt;
  const OutputFile out = FindLog(child->files, abi::Stream::kStdout);
  const OutputFile err = FindLog(child->files, abi::Stream::kStderr);
  const std::uint64_t bytes = out.contents.size + err.contents.size;
  TRY(Begin(number, bytes, free_bytes));
  Result<> done = CopyOutput(out, *child->blobs, sink_);
  if (done) done = CopyOutput(err, *child->blobs, sink_);

  const MutexLock lock(mutex_);
  copying_.erase(number);
  if (done) return copied_[number] = {out.contents, err.contents};
  bytes_ -= bytes;
  return std::unexpected(done.error());
}

Result<> TestLogCopier::Begin(std::uint32_t number, std::uint64_t bytes, std::uint64_t free_bytes) {
  const MutexLock lock(mutex_);
  if (copying_.contains(number) || copying_.size() == kMostCopiesAtOnce) {
    return Fail(ErrorKind::kUnavailable, "it is still being fetched");
  }
  if (bytes_ + bytes > free_bytes / 4) {
    return Fail(
        ErrorKind::kAbort,
        "the disk of the run's lead has too little room for a copy of that text; try later, or when the run has ended");
  }
  copying_.insert(number);
  bytes_ += bytes;
  return {};
}

}  // namespace tine
