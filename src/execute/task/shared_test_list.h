#pragma once

#include "execute/task/decoded_once.h"
#include "execute/task/test_list.h"

namespace tine {

// A run's list, decoded once for all its tasks on this node. Thread-safe.
class SharedTestList {
 public:
  // It lives as long as this does.
  Result<const TestList*> Read(const JobSpec& job, BlobSource& source) {
    return TRY(list_.Read(job.tests.value_or(FileRef()), TaskId(), source, DecodeTestList)).get();
  }

 private:
  DecodedOnce<TestList> list_;
};

}  // namespace tine
