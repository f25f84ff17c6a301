#pragma once

#include "base/mutex.h"
#include "compute/engine/engine.h"
#include "compute/schedule/indexes.h"

namespace tine::engine {

// Counts each of a list's tests once, whether it is first heard of as it ends or as it is joined. Thread-safe.
class TestTally {
 public:
  bool Has(std::uint32_t test) const {
    const MutexLock lock(mutex_);
    return boost::icl::contains(ended_, test);
  }

  void Add(std::uint32_t test, bool has_passed, const TestEnd& end) {
    const MutexLock lock(mutex_);
    if (boost::icl::contains(ended_, test)) return;
    ended_.add(test);
    ++counts_.ended;
    counts_.failed += has_passed || end.is_waived || end.is_cancelled ? 0 : 1;
  }

  LedRun::TestCounts counts() const {
    const MutexLock lock(mutex_);
    return counts_;
  }

 private:
  mutable Mutex mutex_;
  schedule::Indexes ended_ GUARDED_BY(mutex_);
  LedRun::TestCounts counts_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
