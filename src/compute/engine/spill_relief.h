#pragma once

#include <functional>
#include <list>
#include <thread>

#include "base/mutex.h"
#include "data/store/cache.h"
#include "execute/task/test_view.h"

namespace tine::engine {

// When a list has spilled all that it may on this node, stops one test and frees what that has made, so that the others
// go on. It is to the disk what the budget's Stakes are to memory. Thread-safe.
class SpillRelief {
 public:
  // An attempt at a test, or at one of its descendants, while it runs.
  class Member {
   public:
    // `stop` is called at most once, from any thread.
    Member(SpillRelief& relief, std::uint32_t test, std::function<void()> stop);
    Member(const Member&) = delete;
    ~Member();

    void OnMade(const Hash& hash) const { relief_.cache_.NoteMaker(hash, maker_); }
    // Fails for good once it has been stopped, with kUnavailable.
    Result<> Check() const;
    // Once it has been stopped: those files stay, logs first, as far as they are a small part of what it has spilled.
    void Spare(const std::map<std::string, WholeFile>& files) const;

   private:
    friend SpillRelief;

    SpillRelief& relief_;
    const RunCache::Maker maker_;
    const std::function<void()> stop_;
    const std::thread::id thread_ = std::this_thread::get_id();
    // These three are under the relief's mutex.
    std::optional<Error> verdict_;
    std::chrono::steady_clock::time_point stopped_at_;
    std::uint64_t spilled_bytes_ = 0;  // Then.
    std::list<Member*>::iterator place_;
  };

  explicit SpillRelief(RunCache& cache);

 private:
  // False if no running test is worth stopping, or if this thread's own has been.
  bool Relieve(const Error& why);
  // A test that has been stopped has a moment in which to leave its files, before all that it has made is freed.
  bool IsAnyLeaving() const REQUIRES(mutex_);

  RunCache& cache_;
  Mutex mutex_;
  std::list<Member*> members_ GUARDED_BY(mutex_);  // From the oldest.
};

struct Hog {
  std::size_t place = 0;
  bool is_alone_to_blame = false;
};
// Which to stop of tests that have spilled so much each, from the oldest. The oldest of the large ones is spared unless
// it is alone to blame, so that one of them always ends or is given up.
Hog ChooseHog(std::span<const std::uint64_t> sizes);

}  // namespace tine::engine
