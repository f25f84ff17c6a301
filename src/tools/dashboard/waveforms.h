// The waveforms on tests' pages. No node makes one: `tine dashboard` does, on its own host and as its own user.
//
//   RUN/TASK/UNIT/TO                  how far it is; once it is made, its times and signals
//   RUN/TASK/UNIT/TO/changes/N,N...   the values of some of those
//   RUN/TASK/UNIT/TO/file             all of it, as FST
//
// UNIT is "time" or "evaluations", and TO is a number of those, or "end". See journal/test-page.md.
#pragma once

#include <list>

#include "base/mutex.h"
#include "tools/dashboard/http.h"

namespace tine {

// Each is made by a `tine wave` of its own, so that it can be killed. There is no queue: a page asks until it has its
// turn and its answer, and work that nobody asks about is stopped. Thread-safe.
class Waveforms {
 public:
  struct Limits {
    std::size_t most_at_once = 2;
    std::size_t most_kept = 8;
    std::chrono::seconds most_time = std::chrono::minutes(5);
    std::chrono::seconds most_time_unasked = std::chrono::seconds(10);
    std::uint64_t most_file_bytes = 256 << 20;
  };

  // `command` is `tine wave` with any flags that all need.
  Waveforms(std::vector<std::string> command, const Limits& limits);

  // `path` is untrusted, and starts at RUN. The caller has checked that the user may still read that run.
  Result<HttpResponse> Get(std::string_view path);

 private:
  class Waveform;

  // Null if it must wait for its turn.
  std::shared_ptr<Waveform> FindOrStart(const std::vector<std::string>& command);

  const std::vector<std::string> command_;
  const Limits limits_;
  Mutex mutex_;
  std::list<std::shared_ptr<Waveform>> kept_ GUARDED_BY(mutex_);  // The last to be asked for comes first.
};

}  // namespace tine
