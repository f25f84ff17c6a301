#include "catalog/log_replica.h"

namespace tine {

Result<> LogReplica::Extend(const LogName& name, std::uint64_t offset, ByteView bytes) {
  const auto found = written_.find(name);
  const Written before = found == written_.end() ? Written() : found->second;
  if (before.sealed || before.size != offset) return Fail(ErrorKind::kUnavailable, "the input log is sealed");
  if (const Result<> done = disk_.Write(name, offset, bytes); !done) {
    return Fail(ErrorKind::kAbort, "cannot save the input log: {}", done.error().message);
  }
  written_[name].size = offset + bytes.size();
  return {};
}

Result<SealedPage> LogReplica::Seal(const LogName& name, std::uint64_t offset) {
  const auto found = written_.find(name);
  if (found != written_.end()) found->second.sealed = true;
  Result<Bytes> bytes = disk_.Read(name, offset, SealedPage::kBytes);
  if (!bytes && bytes.error().kind == ErrorKind::kNotFound) return SealedPage();
  SealedPage page{TRY(std::move(bytes))};
  page.unbroken =
      found != written_.end() && offset + page.bytes->size() >= std::min(found->second.size, offset + page.kBytes);
  return page;
}

void LogReplica::Remove(const LogName& name) {
  written_.erase(name);
  disk_.Remove(name);
}

}  // namespace tine
