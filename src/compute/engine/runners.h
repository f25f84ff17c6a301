#pragma once

#include <list>

#include "compute/engine/program_cache.h"
#include "compute/engine/site.h"

namespace tine::engine {

struct PooledRunner {
  std::shared_ptr<Site> site;
  std::unique_ptr<Runner> runner;
  std::shared_ptr<const ForkSpec> last_fork;
  std::chrono::steady_clock::time_point idle_since{};
  int core = 0;  // Where it last ran.
};

// A node's idle Runners, and the programs that it has loaded lately. Both are costly to make. Thread-safe.
class Runners {
 public:
  Runners(MemoryBudget& budget, std::size_t most_idle, std::uint64_t window_bytes,
          std::filesystem::path program_folder);

  // Prefers one that last ran a sibling of the task, then one that has the right stacks mapped, and then one that last
  // ran on this core. The program is read from `source` if need be. kNoRoomForProgram if it does not fit.
  Result<PooledRunner> Take(const std::shared_ptr<Site>& site, const RunTicket& ticket, const TaskSpec& task,
                            BlobSource& source);
  // For a root, before that: loads the program, and waits for room if need be. `pause` is called between tries, with
  // the refusal, and its error ends the wait. The root keeps what this returns for as long as it runs.
  Result<std::shared_ptr<void>> AdmitRoot(Site& site, const RunTicket& ticket, BlobSource& source,
                                          const std::function<Result<>(const Error&)>& pause);
  void Put(PooledRunner runner);
  // For a site that has ended.
  void Purge(const Site& site);
  // Frees those that no run is using.
  void ForgetPrograms() { programs_.ForgetUnused(); }
  const std::filesystem::path& program_folder() const { return programs_.folder(); }

 private:
  void ReleaseAll();
  Result<const RunContext*> ContextOf(Site& site, const RunTicket& ticket, BlobSource& source,
                                      ProgramCache::Claim claim);

  MemoryBudget& budget_;
  const std::size_t most_idle_;
  const std::uint64_t window_bytes_;
  std::mutex mutex_;
  std::list<PooledRunner> idle_;  // The most recently used first.
  ProgramCache programs_;
  const std::shared_ptr<void> roots_ = std::make_shared<bool>();  // Shared by those that are loading or running.
};

}  // namespace tine::engine
