#include "compute/engine/save_task.h"

#include "compute/engine/answer.h"
#include "compute/engine/driver.h"

namespace tine::engine {
namespace {

// A quicker task that makes no file is run again for less than it costs to save it.
constexpr schedule::Duration kShortestWorthSaving = std::chrono::milliseconds(250);

class SiteRun final : public LocalRun {
 public:
  SiteRun(Driver& driver, std::shared_ptr<Site> site) : driver_(driver), site_(std::move(site)) {}

  Result<Blob> Get(const Ref& ref) override {
    if (site_->ended.stop_requested()) return Fail(ErrorKind::kCancelled, "the run has ended");
    if (std::optional<Blob> blob = site_->cache->Find(ref.hash)) return *std::move(blob);
    return Fail(ErrorKind::kNotFound, "blob {} is not in the cache", ref.hash.Hex());
  }

  std::optional<NodeId> lead() const override {
    if (site_->ended.stop_requested()) return std::nullopt;
    const auto ticket = driver_.Tell([&](schedule::Scheduler& scheduler) { return scheduler.ticket(site_->run); });
    return ticket ? std::optional(ticket->lead) : std::nullopt;
  }

 private:
  Driver& driver_;
  const std::shared_ptr<Site> site_;
};

}  // namespace

void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskSpec& spec, const TaskResult& result,
                   const schedule::Answer& answer, schedule::Duration took) {
  if (!spec.fork || answer.needs_heap || (result.files.empty() && took < kShortestWorthSaving)) return;
  const TaskId id = spec.id();
  // A list's other tasks sum the coverage. That must not expire, since making it again would run every test.
  const bool is_test = result.test || !site->context->job.tests;
  EndedTask task{.run = site->run, .passed = is_test && result.outcome == Outcome::kOk && !result.conflict};
  for (const auto* files : {&result.files, &result.appended}) {
    for (const auto& [name, file] : *files) {
      if (file.maker == id && file.contents.size > 0) task.files.push_back(file.contents);
    }
  }
  for (const TextPiece& piece : result.transcript.text) {
    if (const Ref* ref = piece.text.ref(); ref != nullptr && ref->origin == id) task.text.push_back(ref->hash);
  }
  // Of a deeper task, only the blobs can be used again.
  if (id.depth() > 1 && task.files.empty() && task.text.empty()) return;
  task.local = std::make_shared<SiteRun>(driver, site);
  task.finished = schedule::FinishedOf(spec, answer, took);
  task.result = FileOf(answer);
  driver.services().SaveTask(std::move(task));
}

}  // namespace tine::engine
