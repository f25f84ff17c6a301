#pragma once

#include <list>

#include "base/mutex.h"
#include "execute/task/result.h"

namespace tine {

// The tables of files that one run's latest forks have handed down, decoded once for all their children on this node.
// A later round's has the name of every earlier test's log. Thread-safe.
class FileTables {
 public:
  using Table = std::map<std::string, OutputFile>;

  // `origin` is the task that forked.
  Result<std::shared_ptr<const Table>> Read(const FileRef& file, const TaskId& origin, BlobSource& source);

 private:
  Mutex mutex_;
  std::list<std::pair<FileRef, std::shared_ptr<const Table>>> recent_ GUARDED_BY(mutex_);  // The latest first.
};

}  // namespace tine
