#pragma once

#include <memory>

#include "base/mutex.h"
#include "execute/task/test_list.h"

namespace tine {

// A run's list, decoded once for all its tasks on this node. Thread-safe.
class SharedTestList {
 public:
  // It lives as long as this does.
  Result<const TestList*> Read(const JobSpec& job, BlobSource& source) {
    if (const MutexLock lock(mutex_); list_) return list_.get();
    // Without the lock, since the read may wait for another node.
    auto list = std::make_unique<const TestList>(TRY(ReadTestList(job, source)));
    const MutexLock lock(mutex_);
    if (!list_) list_ = std::move(list);
    return list_.get();
  }

 private:
  Mutex mutex_;
  std::unique_ptr<const TestList> list_ GUARDED_BY(mutex_);
};

}  // namespace tine
