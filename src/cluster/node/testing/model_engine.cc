#include "cluster/node/testing/model_engine.h"

#include "base/wakeup.h"
#include "cluster/node/testing/narrator.h"
#include "data/store/memory_blobs.h"

namespace tine::simulation {

using namespace std::chrono_literals;
using schedule::Scheduler;

// Models are quick. This has their tasks saved as soon as those of real jobs are.
constexpr int kSlowdown = 100;
constexpr auto kShortestWorthSaving = 250ms;  // As in a real engine, for a task that makes no file.

class ModelEngine::Led : public LedRun {
 public:
  Led(ModelEngine& engine, RunId run, Epoch epoch, bool is_narrated)
      : engine_(engine), node_(engine.node_), run_(run), epoch_(epoch), leadership_(engine.leaderships_[{run, epoch}]) {
    if (is_narrated) narrator_.emplace(node_, run, epoch);
  }
  ~Led() override { Tell(&Scheduler::Resign); }

  void Resign() override { Tell(&Scheduler::Resign); }

  Result<TaskResult> Compute(const std::stop_token& stop, const Publish& publish, const Witness& /*witness*/) override {
    Tell(&Scheduler::StartRoot);
    for (std::uint32_t line = 0; narrator_ && line < Narrator::kLines && Sleep(Narrator::kBetweenLines, stop); ++line)
      publish({.text = {Narrator::Line(line)}});
    const std::optional<schedule::Ending> ending = leadership_.ending().Wait(stop);
    if (!ending) {
      Tell(&Scheduler::StopRoot);
      return Fail(ErrorKind::kCancelled, "the run was stopped");
    }
    if (const Error* error = std::get_if<Error>(&*ending)) return std::unexpected(*error);
    const Bytes& state = *std::get<schedule::Answer>(*ending).bytes;
    TaskResult result;
    for (std::uint32_t line = 0; narrator_ && line < Narrator::kLines; ++line)
      result.transcript.text.push_back(Narrator::Line(line));
    result.transcript.text.push_back({.task = TaskId::Root(), .text = {state}});
    const std::vector<Ref> blobs = TRY(Decode<schedule::testing::ModelState>(state, "result")).blobs;
    for (std::size_t i = 0; i < blobs.size(); i += 4)
      result.transcript.text.push_back({.task = TaskId::Root(), .text = {blobs[i]}});
    for (std::size_t i = 0; i < blobs.size(); ++i) {
      result.files[std::to_string(i)] = {blobs[i].origin,
                                         {schedule::testing::SizeOfBlob(blobs[i].hash), blobs[i].hash}};
    }
    return result;
  }

  Result<Blob> Get(const Ref& ref) override {
    Threads& threads = engine_.threads_;
    while (!node_.Has(run_, ref.hash)) {
      if (const std::optional<Error> over = leadership_.failure()) return std::unexpected(*over);
      const auto failure = std::make_shared<std::optional<Error>>();
      const std::weak_ptr waiting = failure;
      node_.Fetch(
          run_, ref, [waiting] { return !waiting.expired(); },
          [waiting, &threads](const std::optional<Error>& error) {
            *waiting.lock() = error;
            threads.Wake(waiting.lock().get());
          });
      threads.Await(failure.get(), 1s);
      if (*failure) return std::unexpected(**failure);
    }
    return Blob(node_.blob(run_, ref.hash));
  }

  void UseSaved(std::shared_ptr<SavedTasks> saved) override { engine_.saved_[run_] = saved; }
  void Restore(NodeId maker, std::vector<schedule::Finished> answers) override {
    node_.Tell([&](Scheduler& scheduler) { scheduler.Restore(run_, epoch_, maker, answers); });
  }
  void Recall(const std::stop_token& /*stop*/) override { Tell(&Scheduler::RecallRootsChildren); }
  std::vector<NodeId> Workers() const override {
    std::set<NodeId> nodes;
    node_.Tell([&](Scheduler& scheduler) { nodes = scheduler.HealthyCrew(run_); });
    return {nodes.begin(), nodes.end()};
  }

  void Halt() override {
    Tell(&Scheduler::StopRoot);
    leadership_.OnRootEnded(Error{ErrorKind::kAbort, "the run was stopped"});
  }
  Salvage Gather(std::stop_token stop) override {
    return narrator_ ? narrator_->Gather(engine_.saved(run_), stop) : Salvage();
  }

  // Only a trail is read this way, and a model has none.
  std::unique_ptr<BlobSource> OpenReader(std::stop_token /*stop*/) override { return std::make_unique<MemoryBlobs>(); }
  Progress progress() const override { return {}; }
  Activity Observe() const override { return narrator_ ? narrator_->Observe() : Activity(); }
  void End() override { Tell(&Scheduler::EndRun); }

 private:
  void Tell(void (Scheduler::*event)(RunId, Epoch)) {
    node_.Tell([&](Scheduler& scheduler) { (scheduler.*event)(run_, epoch_); });
  }

  ModelEngine& engine_;
  schedule::testing::SimulatedNode& node_;
  const RunId run_;
  const Epoch epoch_;
  engine::Leadership& leadership_;
  std::optional<Narrator> narrator_;
};

class ModelEngine::Local : public LocalRun {
 public:
  Local(schedule::testing::SimulatedNode& node, RunId run) : node_(node), run_(run) {}

  Result<Blob> Get(const Ref& ref) override {
    if (!node_.Has(run_, ref.hash)) return Fail(ErrorKind::kNotFound, "it is not here");
    return Blob(node_.blob(run_, ref.hash));
  }

  std::optional<NodeId> lead() const override {
    std::shared_ptr<const RunTicket> ticket;
    node_.Tell([&](Scheduler& scheduler) { ticket = scheduler.ticket(run_); });
    return ticket ? std::optional(ticket->lead) : std::nullopt;
  }

 private:
  schedule::testing::SimulatedNode& node_;
  const RunId run_;
};

void ModelEngine::SaveTask(RunId run, const schedule::Finished& finished) {
  const Bytes& answer = *std::get<schedule::Answer>(finished.ending).bytes;
  const auto state = Decode<schedule::testing::ModelState>(answer, "result").value();
  EndedTask task{run, std::make_shared<Local>(node_, run), finished, Narrator::HasPassed(state)};
  task.finished.took *= kSlowdown;
  for (const Ref& ref : state.blobs) {
    if (ref.origin == finished.task) task.files.push_back({schedule::testing::SizeOfBlob(ref.hash), ref.hash});
  }
  if (!task.files.empty() || finished.took >= kShortestWorthSaving) services_.SaveTask(std::move(task));
}

void ModelEngine::SetPeers(std::vector<NodeId> live, std::set<NodeId> failed) {
  node_.Tell([&](Scheduler& scheduler) { scheduler.SetPeers(std::move(live), std::move(failed)); });
}

void ModelEngine::ScaleTimeouts(double factor) {
  node_.Tell([&](Scheduler& scheduler) { scheduler.ScaleTimeouts(factor); });
}

void ModelEngine::SetDraining(bool draining) {
  node_.Tell([&](Scheduler& scheduler) { scheduler.SetDraining(draining); });
}

Result<std::unique_ptr<LedRun>> ModelEngine::Lead(RunTicket ticket) {
  Result<> leading;
  node_.Tell([&](Scheduler& scheduler) { leading = scheduler.Lead(ticket); });
  TRY(leading);
  return std::make_unique<Led>(*this, ticket.run, ticket.epoch, ticket.name == Narrator::kJobName);
}

void ModelEngine::OnRootEnded(const schedule::RootEnded& ended) {
  leaderships_[{ended.run, ended.epoch}].OnRootEnded(ended.ending);
}

Result<Bytes> ModelEngine::Load(const schedule::LoadSaved& load) {
  Result<Blob> blob = services_.FindSaved(*load.ticket, load.hash);
  if (!blob && !load.own_disk_only) blob = services_.FetchSaved(*load.ticket, load.hash, {});
  return ToBytes(TRY(std::move(blob)).bytes());
}

// A model commits after each call, so it can open its log afresh for each.
Result<Duration> ModelEngine::ReadClock(const RunTicket& ticket, const schedule::testing::ClockReading& reading) {
  const auto find_lead = [&](Duration failing_for) {
    std::shared_ptr<const RunTicket> latest;
    node_.Tell([&](Scheduler& scheduler) { latest = scheduler.ticket(ticket.run); });
    return latest && failing_for < std::chrono::seconds(10) ? std::optional(latest->lead) : std::nullopt;
  };
  const std::unique_ptr<TaskLog> log = TRY(services_.OpenLog(ticket, reading.task, find_lead, {}));
  for (std::uint32_t earlier = 0; earlier < reading.position; ++earlier) TRY(log->Now());
  const Duration time = TRY(log->Now());
  TRY(log->Commit());
  return time;
}

}  // namespace tine::simulation
