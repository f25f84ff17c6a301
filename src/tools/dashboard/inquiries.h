// The searches for causes that tests' pages have started. No node makes one: `tine dashboard` does, as its own user.
#pragma once

#include <map>

#include "base/mutex.h"
#include "base/process.h"
#include "base/scratch_folder.h"
#include "tools/dashboard/http.h"

namespace tine {

// Each is a `tine why` of its own, which keeps its diagnosis with the run. So it goes on after its page has been left,
// until this is destroyed. Thread-safe.
class Inquiries {
 public:
  // `command` is `tine why` with any flags that all need.
  explicit Inquiries(std::vector<std::string> command) : command_(std::move(command)) {}
  ~Inquiries();

  // `path` is untrusted, and should be RUN/TASK. It starts that search, unless it is under way or two others are, and
  // gives its `state` and what it has `said`. Once it has given "ended", the next request starts it again.
  Result<HttpResponse> Get(std::string_view path);

 private:
  struct Inquiry {
    ScratchFolder folder;
    Process process;
  };

  const std::vector<std::string> command_;
  Mutex mutex_;
  std::map<std::vector<std::string>, Inquiry> started_ GUARDED_BY(mutex_);
};

}  // namespace tine
