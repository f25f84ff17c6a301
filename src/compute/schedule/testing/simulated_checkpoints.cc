// The part of SimulatedNode that takes, copies and resumes from checkpoints.

#include "compute/schedule/testing/compute_world.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlice = 100ms;
constexpr Duration kBetweenLooksWhileParked = 10ms;
constexpr Duration kPatienceWithCopy = 2s;

}  // namespace

std::map<TaskId, Duration> SimulatedNode::ListCheckpoints(RunId run) const {
  std::map<TaskId, Duration> work;
  for (const auto& [name, checkpoint] : world_.checkpoints(id_)) {
    if (name.first == run) work[name.second] = checkpoint.work();
  }
  return work;
}

std::size_t SimulatedNode::CountComputing(std::optional<RunId> run) const {
  return std::ranges::count_if(attempts_, [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    return attempt.progress.left_to_compute > 0s && !attempt.parked_since &&
           attempt.id.run == run.value_or(attempt.id.run);
  });
}

void SimulatedNode::StandStill(Attempt& attempt, Duration parked_for) {
  attempt.started += kBetweenLooksWhileParked;
  ContinueAfter(kBetweenLooksWhileParked, attempt.id.serial);
  if (attempt.progress.left_to_compute == 0s) return;
  const bool is_due = attempt.unsaved > 0s && parked_for > 1s && scheduler_.MayCheckpoint(attempt.id);
  if (std::exchange(attempt.is_checkpoint_wanted, false) || is_due) Checkpoint(attempt);
}

void SimulatedNode::ComputeSlice(Attempt& attempt) {
  const Duration slice = std::min(attempt.progress.left_to_compute, kSlice);
  const std::int64_t slots = world_.slots();
  const std::int64_t sharing =
      world_.shares_cores_ ? std::max(static_cast<std::int64_t>(CountComputing()), slots) : slots;
  const Duration took = world_.Slowed(id_, slice) * sharing / slots;
  Later(took + 10us, [this, slice, took, id = attempt.id] {
    const auto found = attempts_.find(id.serial);
    if (found == attempts_.end()) return;
    Attempt& running = found->second;
    world_.job(id.run).computed += slice;
    running.progress.computed += slice;
    running.progress.left_to_compute -= slice;
    running.unsaved += slice;
    running.cpu += slice;
    running.offered += took;
    running.used += slice;
    const bool is_due = running.unsaved >= world_.checkpoint_interval_ && scheduler_.MayCheckpoint(id);
    if (std::exchange(running.is_checkpoint_wanted, false) || is_due) Checkpoint(running);
    Continue(id.serial);
  });
}

void SimulatedNode::Checkpoint(Attempt& attempt) {
  const AttemptId id = attempt.id;
  attempt.unsaved = {};
  ModelCheckpoint checkpoint{attempt.task, attempt.progress};
  for (const Hash& hash : attempt.task.made().hashes) checkpoint.own_blobs[hash] = blob(id.run, hash);
  world_.checkpoints(id_).insert_or_assign({id.run, id.task}, checkpoint);
  Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointTaken(id, checkpoint.work()); });
}

void SimulatedNode::Resume(const AttemptId& id, std::vector<NodeId> nodes) {
  if (nodes.empty()) return ContinueAfter({}, id.serial);
  const NodeId first = nodes.front();
  nodes.erase(nodes.begin());
  const auto try_the_rest = [=, this] { Resume(id, nodes); };
  Copy({id.run, id.task, first}, [=, this](std::optional<Duration> work) {
    if (!attempts_.contains(id.serial)) return;
    work ? ResumeIfLogged(id, world_.checkpoints(id_).at({id.run, id.task}), try_the_rest) : try_the_rest();
  });
}

void SimulatedNode::ResumeIfLogged(const AttemptId& id, const ModelCheckpoint& checkpoint,
                                   std::function<void()> otherwise) {
  const Attempt& attempt = attempts_.at(id.serial);
  if (!attempt.task.CanResumeFrom(checkpoint.task)) return otherwise();
  const auto go_on = [=, this] {
    const auto found = attempts_.find(id.serial);
    if (found == attempts_.end()) return;
    ++world_.job(id.run).resumed;
    found->second.task.ResumeFrom(checkpoint.task);
    found->second.progress = checkpoint.progress;
    blobs_[id.run].insert(checkpoint.own_blobs.begin(), checkpoint.own_blobs.end());
    ContinueAfter({}, id.serial);
    Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointTaken(id, checkpoint.work()); });
  };
  const std::vector<Duration>& readings = checkpoint.progress.readings;
  if (readings.empty()) return go_on();
  world_.ReadClock(id_, *attempt.ticket, {id.task, static_cast<std::uint32_t>(readings.size() - 1)},
                   [go_on, otherwise = std::move(otherwise), last = readings.back()](const Result<Duration>& logged) {
                     logged == last ? go_on() : otherwise();
                   });
}

void SimulatedNode::Copy(const CopyCheckpoint& copy, std::function<void(std::optional<Duration>)> then) {
  const std::pair name(copy.run, copy.task);
  const auto is_over = std::make_shared<bool>(false);
  const auto end = [=, this, then = std::move(then)](const std::optional<ModelCheckpoint>& checkpoint) {
    if (std::exchange(*is_over, true)) return;
    if (checkpoint) world_.checkpoints(id_).insert_or_assign(name, *checkpoint);
    then(checkpoint.transform(&ModelCheckpoint::work));
  };
  const auto read = [name, &disk = world_.checkpoints(copy.from)] {
    return disk.contains(name) ? std::optional(disk.at(name)) : std::nullopt;
  };
  if (copy.from == id_) return Later(1ms, [=] { end(read()); });
  ++world_.job(copy.run).checkpoints_sent;
  const std::uint64_t request = world_.Below(UINT64_MAX);
  copying_[request] = end;
  Later(kPatienceWithCopy, [=, this] { copying_.extract(request).mapped()(std::nullopt); });
  world_.Carry(id_, copy.from, simulation::Line::kBulk, [=, asker = id_](SimulatedNode& source) {
    source.world_.Carry(source.id_, asker, simulation::Line::kBulk,
                        [request, checkpoint = read()](SimulatedNode& node) {
                          if (node.copying_.contains(request)) node.copying_.at(request)(checkpoint);
                        });
  });
}

void SimulatedNode::Apply(const TakeCheckpoint& take) {
  if (attempts_.contains(take.serial)) attempts_.at(take.serial).is_checkpoint_wanted = true;
}

void SimulatedNode::Apply(const CopyCheckpoint& copy) {
  const std::map<TaskId, Duration> here = ListCheckpoints(copy.run);
  const bool is_here = here.contains(copy.task) && here.at(copy.task) == copy.work;
  Copy({copy.run, copy.task, is_here ? id_ : copy.from}, [=, this](std::optional<Duration> work) {
    Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointCopied(copy, work); });
  });
}

void SimulatedNode::Apply(const RemoveCheckpoint& remove) {
  std::erase_if(world_.checkpoints(id_), [&](const auto& entry) {
    return entry.first == std::pair(remove.run, remove.task) && entry.second.work() <= remove.most_work;
  });
}

void SimulatedNode::Apply(const ForgetRun& forget) {
  blobs_.erase(forget.run);
  if (forget.is_over)
    std::erase_if(world_.checkpoints(id_), [&](const auto& entry) { return entry.first.first == forget.run; });
}

}  // namespace tine::schedule::testing
