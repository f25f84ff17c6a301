#include "cluster/catalog/log_replica.h"

namespace tine {

Result<> LogReplica::Extend(const LogName& name, std::uint64_t offset, ByteView bytes) {
  const auto found = written_.find(name);
  const Written before = found == written_.end() ? Written() : found->second;
  if (before.sealed || before.size != offset) return Fail(ErrorKind::kUnavailable, "the input log is sealed");
  if (const Result<> done = disk_.Write(name, offset, bytes); !done) {
    // After a failed sync, another may succeed without having written anything.
    if (found != written_.end()) found->second.sealed = true;
    const ErrorKind kind = done.error().kind == ErrorKind::kAbort ? ErrorKind::kAbort : ErrorKind::kUnavailable;
    return Fail(kind, "cannot save the input log: {}", done.error().message);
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
  if (found == written_.end()) return page;
  // Shorter than this process wrote it: that is no crash's doing, and the copy must not pass for a whole one.
  if (offset + page.bytes->size() < std::min(found->second.size, offset + page.kBytes)) return SealedPage();
  page.unbroken = true;
  return page;
}

std::map<LogName, std::uint64_t> LogReplica::ListOpen() const {
  std::map<LogName, std::uint64_t> open;
  for (const auto& [name, written] : written_) {
    if (!written.sealed) open[name] = written.size;
  }
  return open;
}

Result<std::uint64_t> LogReplica::Scrub(const LogName& name, std::uint64_t offset) {
  constexpr std::uint64_t kUsualBytes = 256 << 10;
  const auto found = written_.find(name);
  if (found == written_.end() || found->second.sealed || offset >= found->second.size) return 0;
  const std::uint64_t left = found->second.size - offset;
  Result<Bytes> bytes = disk_.Read(name, offset, std::min(left, kUsualBytes));
  if (const std::uint64_t first = bytes ? FirstFrameBytes(*bytes, {name, offset}).value_or(0) : 0;
      first > kUsualBytes) {
    bytes = disk_.Read(name, offset, std::min(left, first));
  }
  if (const std::size_t intact = bytes ? IntactBytes(*bytes, {name, offset}) : 0; intact > 0) return intact;
  found->second.sealed = true;
  TRY(std::move(bytes));
  return Fail(ErrorKind::kBadInput, "it is damaged or cut short, near byte {}", offset);
}

void LogReplica::Remove(const LogName& name) {
  written_.erase(name);
  disk_.Remove(name);
}

}  // namespace tine
