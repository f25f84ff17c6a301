#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "net/deadline.h"
#include "net/host_port.h"

namespace tine {

// Looks up host names on threads of its own, so that a name server that hangs holds up only those who need a name for
// the first time. A name that has been found once keeps its address until it is found to have another. Thread-safe.
class Resolver {
 public:
  using Lookup = std::function<Result<std::string>(const std::string& host)>;  // Gives an IP address, and may block.
  using Callback = std::function<void(Result<HostPort> numeric)>;

  explicit Resolver(Lookup lookup);

  // Calls `done`, which must not wait, at once if it can. After Stop it may never.
  void Resolve(const HostPort& address, Callback done);
  // Waits for the lookups that are under way.
  void Stop() { workers_.Stop(); }

 private:
  struct Name {
    std::optional<std::string> ip;
    Deadline stale_at;  // Never, while it is being looked up.
    std::vector<std::pair<std::uint16_t, Callback>> waiters;
  };

  void Refresh(const std::string& host);

  const Lookup lookup_;
  Mutex mutex_;
  std::map<std::string, Name> names_ GUARDED_BY(mutex_);
  WorkerPool workers_;
};

}  // namespace tine
