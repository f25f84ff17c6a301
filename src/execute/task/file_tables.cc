#include "execute/task/file_tables.h"

namespace tine {
namespace {

constexpr std::size_t kMostRecent = 2;

}  // namespace

Result<std::shared_ptr<const FileTables::Inherited>> FileTables::Read(const FileRef& file, const TaskId& origin,
                                                                      BlobSource& source) {
  const Entry entry = EntryFor(file);
  const auto decode = [](ByteView bytes) { return Decode<Inherited>(bytes, "table of files"); };
  return std::shared_ptr<const Inherited>(entry, TRY(entry->Read(file, origin, source, decode)).get());
}

FileTables::Entry FileTables::EntryFor(const FileRef& file) {
  const MutexLock lock(mutex_);
  Entry entry = in_use_[file].lock();
  if (!entry) {
    in_use_[file] = entry = std::make_shared<DecodedOnce<Inherited>>();
    std::erase_if(in_use_, [](const auto& other) { return other.second.expired(); });
  }
  recent_.remove(entry);
  recent_.push_front(entry);
  if (recent_.size() > kMostRecent) recent_.pop_back();
  return entry;
}

}  // namespace tine
