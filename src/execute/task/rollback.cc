#include "execute/task/rollback.h"

namespace tine {
namespace {

[[noreturn]] void Refuse(std::string_view deed) {
  throw TaskFault{
      fmt::format("fork is supported only to start a tool, and its child {} before any exec: use tine::fork", deed)};
}

}  // namespace

void Rollback::CheckAllows(abi::Call call) const {
  using enum abi::Call;
  if (!is_active_) return;
  if (call == kFork || call == kJoin || call == kAbandon || call == kBeginRollback)
    Refuse("forked, joined or returned");
  if (call == kDiscard || call == kDropPages || call == kStoreZeros || call == kFree || call == kProtect) {
    Refuse("freed, cleared or protected much memory");
  }
}

Result<> Rollback::Begin(Range spared) {
  if (!spared.Valid() || spared.empty() || (spared.begin | spared.end) % kPageBytes != 0) {
    throw TaskFault{"the task would keep memory from a rollback that is not whole pages"};
  }
  Protections open;  // As a set of pages.
  open.Set({{abi::kInputs.end, abi::kHeap.end}, abi::Access::kRead});
  for (const Segment& segment : program_.segments()) {
    if (segment.access != Segment::Access::kWrite) continue;
    open.Set({{segment.range.begin, StartOf(Range(segment.range).end_block())}, abi::Access::kRead});
  }
  open.Set({spared, abi::Access::kAll});
  for (const abi::Protection& own : pager_.protections().In({0, abi::kMemoryLimit})) {
    open.Set({own.pages, abi::Access::kAll});
  }
  closed_ = open.In({0, abi::kMemoryLimit});
  is_active_ = true;
  for (const abi::Protection& protection : closed_) TRY(pager_.Protect(protection));
  return {};
}

Result<bool> Rollback::OnWrite(Address page) {
  const Range bytes{page, page + kPageBytes};
  const auto has_page = [&](const abi::Protection& closed) { return closed.pages.Contains(page); };
  if (std::ranges::none_of(closed_, has_page) || saved_pages_.contains(page) || !map_.IsWritable(bytes, depth_)) {
    return false;
  }
  TRY(MakeRoom(kPageBytes));
  saved_pages_[page] = TRY(GuestMemory(pager_, map_).ReadText({page, kPageBytes}));
  TRY(pager_.Protect({bytes, abi::Access::kAll}));
  return true;
}

Result<> Rollback::Finish() {
  for (const abi::Protection& protection : closed_) TRY(pager_.Protect({protection.pages, abi::Access::kAll}));
  for (const auto& [page, bytes] : saved_pages_) TRY(GuestMemory(pager_, map_).Write(page, AsBytes(bytes)));
  Abandon();
  return {};
}

void Rollback::Abandon() {
  is_active_ = false;
  closed_.clear();
  saved_pages_.clear();
}

}  // namespace tine
