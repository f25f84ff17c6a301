#include "execute/task/file_tables.h"

namespace tine {
namespace {

constexpr std::size_t kMostRecent = 2;

}  // namespace

Result<std::shared_ptr<const FileTables::Table>> FileTables::Read(const FileRef& file, const TaskId& origin,
                                                                  BlobSource& source) {
  const auto is_it = [&](const auto& recent) { return recent.first == file; };
  {
    const MutexLock lock(mutex_);
    if (const auto found = std::ranges::find_if(recent_, is_it); found != recent_.end()) {
      recent_.splice(recent_.begin(), recent_, found);
      return found->second;
    }
  }
  // Without the lock, since the read may wait for a task that needs another table.
  auto table = std::make_shared<const Table>(
      TRY(Decode<Table>(TRY(FileReader(source, file, origin).ReadAll()), "table of files")));
  const MutexLock lock(mutex_);
  recent_.remove_if(is_it);
  recent_.emplace_front(file, table);
  if (recent_.size() > kMostRecent) recent_.pop_back();
  return table;
}

}  // namespace tine
