#include "compute/engine/scouts.h"

#include "compute/engine/driver.h"
#include "execute/task/scout.h"

namespace tine::engine {
namespace {

constexpr std::chrono::milliseconds kLongestIdle{200};
// A scout that runs out of time costs as much as twenty that do not.
constexpr std::size_t kLateAlwaysAllowed = 2;
constexpr std::size_t kScoutsPerLate = 8;

// No task is run again, and nobody waits long, for the sake of a hint.
class KeptReader final : public SiteReader {
 public:
  KeptReader(Driver& driver, const std::shared_ptr<Site>& site) : SiteReader(driver, site, site->ended.get_token()) {}

  Result<Blob> Get(const Ref& ref) override { return GetIfKept(ref); }

 private:
  Result<> OnSlow(schedule::Duration /*waited*/) override { return {}; }
};

}  // namespace

// One thread's scout, for one run.
class Scouts::Worker {
 public:
  Worker(Driver& driver, std::shared_ptr<Site> site) : site_(std::move(site)), reader_(driver, site_) {}

  const Site* site() const { return site_.get(); }

  // Fewer than were asked for, if it gives up.
  std::vector<FirstTouch> Follow(const schedule::ScoutChildren& order) {
    const Account::Scope scope(&site_->cache->account());
    std::vector<FirstTouch> touches;
    if (!FollowInto(touches, order)) scout_.reset();
    return touches;
  }

 private:
  Result<> FollowInto(std::vector<FirstTouch>& touches, const schedule::ScoutChildren& order) {
    const MemoryBudget& budget = site_->cache->account().budget();
    const auto may_go_on = [&] {
      return budget.pressure() == MemoryBudget::Pressure::kNone && !site_->ended.stop_requested();
    };
    if (!may_go_on()) return Fail(ErrorKind::kUnavailable, "this is no time for a scout");
    // The parent runs on this node, so the context has been made.
    if (!scout_) scout_ = TRY(Scout::Create(*site_->context, reader_));
    const std::stop_callback interrupt(site_->ended.get_token(), [&] { scout_->Kill(); });
    std::size_t late = 0;
    for (const std::uint32_t index : order.indexes) {
      if (late > kLateAlwaysAllowed + touches.size() / kScoutsPerLate || !may_go_on()) break;
      touches.push_back(TRY(scout_->Follow(*order.fork, index, order.distractions)));
      late += touches.back().kind == FirstTouch::Kind::kTooLate;
    }
    return {};
  }

  const std::shared_ptr<Site> site_;
  KeptReader reader_;
  std::unique_ptr<Scout> scout_;
};

void Scouts::Post(std::shared_ptr<Site> site, schedule::ScoutChildren order) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back({std::move(site), std::move(order)});
  posted_.notify_one();
  if (jobs_.size() > idle_ && threads_ < most_threads_ && pool_.Post([this] { Work(); })) ++threads_;
}

void Scouts::Stop() {
  pool_.Stop();
  const std::lock_guard lock(mutex_);
  jobs_.clear();
}

void Scouts::Work() {
  std::optional<Worker> worker;
  while (std::optional<Job> job = AwaitJob(worker ? worker->site() : nullptr)) {
    if (!worker || worker->site() != job->site.get()) worker.emplace(driver_, job->site);
    const std::vector<FirstTouch> touches = worker->Follow(job->order);
    driver_.Tell([&](schedule::Scheduler& scheduler) { scheduler.OnScouted(job->order, touches); });
  }
}

std::optional<Scouts::Job> Scouts::AwaitJob(const Site* site) {
  std::unique_lock lock(mutex_);
  ++idle_;
  if (site != nullptr) posted_.wait_for(lock, site->ended.get_token(), kLongestIdle, [&] { return !jobs_.empty(); });
  --idle_;
  if (jobs_.empty()) {
    --threads_;
    return std::nullopt;
  }
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace tine::engine
