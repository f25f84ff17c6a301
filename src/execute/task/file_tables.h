#pragma once

#include <list>

#include "base/mutex.h"
#include "execute/task/decoded_once.h"
#include "execute/task/result.h"

namespace tine {

// The tables of files that one run's latest forks have handed down, decoded once for all their children on this node.
// A later round's has the name of every earlier test's log. Thread-safe.
class FileTables {
 public:
  using Table = std::map<std::string, OutputFile>;

  struct Inherited {
    Table files;
    FirstMakers first_makers;
    TINE_FIELDS(files)
    TINE_ADDED_FIELDS(first_makers)
  };

  // `origin` is the task that forked.
  Result<std::shared_ptr<const Inherited>> Read(const FileRef& file, const TaskId& origin, BlobSource& source);

 private:
  using Entry = std::shared_ptr<DecodedOnce<Inherited>>;

  Entry EntryFor(const FileRef& file);

  Mutex mutex_;
  std::map<FileRef, Entry::weak_type> in_use_ GUARDED_BY(mutex_);
  std::list<Entry> recent_ GUARDED_BY(mutex_);  // Kept even if no task has them. The latest first.
};

}  // namespace tine
