#include "compute/engine/runners.h"

#include <sched.h>

#include "base/error_code.h"

namespace tine::engine {
namespace {

constexpr std::size_t kMostPrograms = 8;
// Unless memory is plentiful, a Runner that has been idle for this long is not worth its window.
constexpr std::chrono::milliseconds kLongestIdleWhenCrowded{50};
// The number of waiting parents in a tree of forks rises and falls by dozens.
constexpr std::chrono::seconds kLongestIdleBeyondMost{1};

std::size_t DepthOf(const std::shared_ptr<const ForkSpec>& fork) { return fork ? fork->parent.depth() + 1 : 0; }

}  // namespace

Runners::Runners(MemoryBudget& budget, std::size_t most_idle, std::uint64_t window_bytes,
                 std::filesystem::path program_folder)
    : budget_(budget),
      most_idle_(most_idle),
      window_bytes_(window_bytes),
      programs_(budget.limit_bytes(), std::move(program_folder)) {
  budget.set_release_idle([this] { ReleaseAll(); });
}

Result<PooledRunner> Runners::Take(const std::shared_ptr<Site>& site, const RunTicket& ticket, const TaskSpec& task,
                                   BlobSource& source) {
  {
    const std::lock_guard lock(mutex_);
    const auto fitness = [&, core = sched_getcpu()](const PooledRunner& idle) {
      return std::tuple(idle.site == site, idle.last_fork == task.fork, DepthOf(idle.last_fork) == DepthOf(task.fork),
                        idle.core == core);
    };
    const auto found = std::ranges::max_element(idle_, {}, fitness);
    if (found != idle_.end() && found->site == site) {
      PooledRunner taken = std::move(*found);
      idle_.erase(found);
      return taken;
    }
  }
  const RunContext* context = TRY(ContextOf(*site, ticket, source, ProgramCache::Claim::kWorker));
  return PooledRunner{site, TRY(Runner::Create(*context))};
}

// A root that runs can finish its job on this node alone, and a job that has not begun holds nothing anywhere. But two
// jobs that have lost their leads may each hold, as a worker, the room that the other's root wants. So such a root
// waits only for one that runs.
Result<std::shared_ptr<void>> Runners::AdmitRoot(Site& site, const RunTicket& ticket, BlobSource& source,
                                                 const std::function<Result<>(const Error&)>& pause) {
  using enum ProgramCache::Claim;
  while (true) {
    std::shared_ptr<void> admission = roots_;
    const bool insists = ticket.epoch > Epoch{1} && admission.use_count() == 2;
    const Result<const RunContext*> context = ContextOf(site, ticket, source, insists ? kInsisting : kRoot);
    if (context) return admission;
    if (context.error().code != ErrorCode::kNoRoomForProgram) return std::unexpected(context.error());
    admission.reset();
    TRY(pause(context.error()));
  }
}

void Runners::Put(PooledRunner runner) {
  std::list<PooledRunner> evicted;  // Destroyed without the lock: that waits for a process to die.
  const std::lock_guard lock(mutex_);
  if (runner.site->ended.stop_requested()) return;
  const auto now = runner.idle_since = std::chrono::steady_clock::now();
  runner.core = sched_getcpu();
  idle_.push_front(std::move(runner));
  const bool is_crowded = budget_.pressure() != MemoryBudget::Pressure::kNone;
  const auto is_spare = [&](std::chrono::nanoseconds idle_for) {
    if (is_crowded) return idle_.size() > most_idle_ || idle_for > kLongestIdleWhenCrowded;
    return idle_.size() > most_idle_ && idle_for > kLongestIdleBeyondMost;
  };
  // Two, so that the surplus shrinks.
  while (evicted.size() < 2 && is_spare(now - idle_.back().idle_since)) {
    evicted.splice(evicted.end(), idle_, std::prev(idle_.end()));
  }
}

void Runners::ReleaseAll() {
  programs_.ForgetUnused();
  decltype(idle_) idle;
  const std::lock_guard lock(mutex_);
  idle.swap(idle_);
}

void Runners::Purge(const Site& site) {
  std::list<PooledRunner> purged;
  const std::lock_guard lock(mutex_);
  for (auto it = idle_.begin(); it != idle_.end();) {
    const auto idle = it++;
    if (idle->site.get() == &site) purged.splice(purged.end(), idle_, idle);
  }
  for (const PooledRunner& pooled : purged) pooled.runner->Kill();  // Each may have gigabytes to unmap.
}

Result<const RunContext*> Runners::ContextOf(Site& site, const RunTicket& ticket, BlobSource& source,
                                             ProgramCache::Claim claim) {
  const std::lock_guard lock(site.context_mutex);
  if (!site.context) {
    const bool is_crowded = budget_.pressure() != MemoryBudget::Pressure::kNone;
    auto program = TRY(programs_.Get(ticket.job.program, source, is_crowded ? 1 : kMostPrograms, site.ended.get_token(),
                                     claim, ticket.run));
    if (ticket.level) TRY(CheckRulesAt(*ticket.level, program->descriptor().rules_version));
    site.context = std::make_unique<const RunContext>(ticket.job, std::move(program), *site.cache, window_bytes_);
  }
  return site.context.get();
}

}  // namespace tine::engine
