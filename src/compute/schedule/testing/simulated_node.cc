#include "compute/schedule/testing/simulated_node.h"

#include "compute/schedule/testing/compute_world.h"

namespace tine::schedule::testing {

using namespace std::chrono_literals;

SimulatedNode::SimulatedNode(ComputeWorld& world, NodeId id, std::uint32_t slots)
    : world_(world),
      id_(id),
      scheduler_({.self = id,
                  .slots = slots,
                  .most_waiting_remakes = world.most_waiting_remakes_,
                  .task_bytes = world.machine(id).task_bytes,
                  .has_blob = std::bind_front(&SimulatedNode::Has, this),
                  .traffic = [this](RunId) { return world_.traffic(id_).bulk; },
                  .may_be_packed = [this](RunId run, const Ref& ref) { return world_.MayBePacked(id_, run, ref); },
                  .checkpoints = std::bind_front(&SimulatedNode::ListCheckpoints, this)}) {}

void SimulatedNode::Tell(const std::function<void(Scheduler&)>& event) {
  scheduler_.Advance(world_.now());
  event(scheduler_);
  std::vector<Effect> effects;
  scheduler_.TakeEffects(effects);
  for (const Effect& effect : effects) std::visit([&](const auto& alternative) { Apply(alternative); }, effect);
  world_.most_attempts_ = std::max(world_.most_attempts_, attempts_.size());
  ScheduleTick();
}

void SimulatedNode::Store(RunId run, const Bytes& blob) {
  if (!scheduler_.ticket(run)) return;
  blobs_[run][HashBytes(blob)] = blob;
  Tell([&](Scheduler& scheduler) { scheduler.OnBlobStored(run, HashBytes(blob)); });
}

void SimulatedNode::Fetch(RunId run, const Ref& ref, const std::function<bool()>& wanted, const Fetched& then,
                          const TaskId& reader) {
  if (!wanted() || !scheduler_.ticket(run)) return;
  const auto arrived = std::make_shared<bool>(false);
  waiting_.emplace(std::pair(run, ref.hash), [=](const std::optional<Error>& error) {
    if (!std::exchange(*arrived, true) && wanted()) then(error);
  });
  Later(1s, [=, this] {
    if (!std::exchange(*arrived, true)) Fetch(run, ref, wanted, then, reader);
  });
  Tell([&](Scheduler& scheduler) { scheduler.Fetch(run, ref, reader); });
}

void SimulatedNode::SayThatItCrawls() {
  Tell([&](Scheduler& scheduler) {
    for (const auto& [serial, attempt] : attempts_) scheduler.OnCrawling(attempt.id);
  });
}

void SimulatedNode::LookAtAttempts(Scheduler& scheduler) {
  if (world_.now() - looked_ < 250ms) return;
  const Time last = std::exchange(looked_, world_.now());
  for (auto& [serial, attempt] : attempts_) {
    const Duration unsliced = std::min(attempt.unsliced.second, looked_) - std::max(attempt.unsliced.first, last);
    if (unsliced > 0s && !attempt.parked_since) {
      attempt.offered += unsliced;
      attempt.used += std::chrono::duration_cast<Duration>(unsliced / world_.machine(id_).slowness);
    }
    if (attempt.offered == 0s) continue;
    scheduler.OnTurns(attempt.id, std::exchange(attempt.offered, {}), std::exchange(attempt.used, {}));
  }
  scheduler.OnOwnThreads({});
}

void SimulatedNode::MakeAttemptsWait(Duration time) {
  Tell([&](Scheduler& scheduler) {
    for (const auto& [serial, attempt] : attempts_) {
      if (attempt.progress.left_to_compute == 0s) continue;
      scheduler.SetFetching(attempt.id, true);
      Later(time, [this, id = attempt.id] { Tell([&](Scheduler& later) { later.SetFetching(id, false); }); });
    }
  });
}

void SimulatedNode::Later(Duration delay, std::function<void()> action) {
  world_.AtNode(id_, delay, std::move(action));
}

void SimulatedNode::ScheduleTick() {
  const std::optional<Duration> period = scheduler_.TickPeriod();
  if (!period || (next_tick_ && *next_tick_ <= world_.now() + *period)) return;
  next_tick_ = world_.now() + *period;
  Later(*period, [this, due = next_tick_] {
    if (next_tick_ != due) return;
    next_tick_.reset();
    Tell([this](Scheduler& scheduler) {
      LookAtAttempts(scheduler);
      scheduler.Tick();
    });
  });
}

void SimulatedNode::Continue(std::uint64_t serial) {
  const auto found = attempts_.find(serial);
  if (found == attempts_.end()) return;
  Attempt& attempt = found->second;
  if (attempt.parked_since) return StandStill(attempt, world_.now() - *attempt.parked_since);
  if (attempt.progress.left_to_compute > 0s) return ComputeSlice(attempt);
  if (world_.SandboxFails()) return Serve(attempt, Ending(Error{ErrorKind::kUnavailable, "sandbox killed"}));
  if (const std::optional<ErrorCode> why = world_.machine(id_).unfit)
    return Serve(attempt, Ending(Error{ErrorKind::kUnavailable, "unfit", *why}));
  std::visit([&](const auto& request) { Serve(attempt, request); }, attempt.task.Next(blobs_[attempt.id.run]));
}

void SimulatedNode::ContinueAfter(Duration delay, std::uint64_t serial) {
  Later(delay + 10us, [this, serial] { Continue(serial); });
}

void SimulatedNode::Apply(const Send& send) {
  Bytes bytes = Encode(send.message);
  Talk& talk = world_.traffic(id_).talk;
  ++talk.messages_sent;
  talk.bytes_sent += bytes.size();
  if (talk.peers.insert(send.to).second) world_.traffic(send.to).talk.peers.insert(id_);
  world_.Carry(id_, send.to, simulation::Line::kControl, [from = id_, bytes = std::move(bytes)](SimulatedNode& node) {
    node.Tell([&](Scheduler& scheduler) { scheduler.OnMessage(from, Decode<Message>(bytes, "message").value()); });
  });
}

void SimulatedNode::Apply(const StartAttempt& start) {
  Job& job = world_.job(start.id.run);
  if (start.lined_up && world_.Below(4) == 0) {
    return Later(1ms, [this, id = start.id] { Tell([&](Scheduler& scheduler) { scheduler.PutBack(id); }); });
  }
  if (start.lined_up) Later(1ms, [this, id = start.id] { Tell([&](Scheduler& scheduler) { scheduler.Promote(id); }); });
  ++job.starts[start.id.task];
  attempts_.emplace(start.id.serial, Attempt{start.id, ModelTask(job.program, start.spec), world_.now(), start.ticket});
  Resume(start.id, start.checkpoint_on);
}

void SimulatedNode::Apply(const ParkAttempt& park) {
  world_.job(attempts_.at(park.serial).id.run).parkings += park.is_parked ? 1 : 0;
  attempts_.at(park.serial).parked_since = park.is_parked ? std::optional(world_.now()) : std::nullopt;
}

// Sibling number k made the k-th megabyte. In bad weather scouts also give up, fall silent or are wrong.
void SimulatedNode::Apply(const ScoutChildren& order) {
  Job& job = world_.job(order.run);
  std::vector<FirstTouch> touches;
  for (const std::uint32_t index : order.indexes) {
    if (world_.SandboxFails()) break;
    const Script script = job.program(order.fork->ChildId(index));
    const Op first = script.empty() ? Op{Op::kCompute} : script.front();
    const auto piece = world_.SandboxFails() ? static_cast<std::uint32_t>(world_.Below(UINT32_MAX)) : first.piece;
    const Address address = abi::kHeap.begin + piece % (1 << 20) * abi::kMiB + 100;
    using enum FirstTouch::Kind;
    touches.push_back(first.kind == Op::kUseSiblings ? FirstTouch{kData, address, piece}
                      : first.kind == Op::kMake      ? FirstTouch{kZeros, address}
                                                     : FirstTouch());
  }
  job.scouts += touches.size();
  if (world_.SandboxFails()) return;
  Later(50us * std::ssize(touches),
        [=, this] { Tell([&](Scheduler& scheduler) { scheduler.OnScouted(order, touches); }); });
}

void SimulatedNode::Apply(const SendBlob& send) {
  ++world_.traffic(id_).copies_sent[send.hash];
  const Bytes& blob = blobs_.at(send.run).at(send.hash);
  Later(world_.QueueBlob(id_), [this, send, blob] {
    world_.Carry(id_, send.to, simulation::Line::kBulk, [from = id_, run = send.run, blob](SimulatedNode& node) {
      node.Tell([&](Scheduler& scheduler) { scheduler.OnCargo(from); });
      node.Store(run, blob);
    });
  });
}

void SimulatedNode::Apply(const SendSpares& send) {
  Keep keep = send.keep;
  const BlobMap& blobs = blobs_[keep.ticket.run];
  for (const Spare& spare : keep.spares) {
    for (const Hash& hash : spare.made.hashes) {
      if (blobs.contains(hash)) keep.blobs.push_back(blobs.at(hash));
    }
  }
  world_.traffic(id_).spare_blobs_sent += keep.blobs.size();
  Apply(Send{send.to, {keep.ticket.run, keep.ticket.epoch, keep}});
}

void SimulatedNode::Apply(const StoreSpares& store) {
  for (const Bytes& blob : store.blobs) blobs_[store.run][HashBytes(blob)] = blob;
}

void SimulatedNode::Apply(const LoadSaved& load) {
  world_.Load(id_, load, [this, run = load.ticket->run, hash = load.hash](const Result<Bytes>& blob) {
    if (blob) return Store(run, *blob);
    Tell([&](Scheduler& scheduler) { scheduler.OnSavedMissing(run, hash, blob.error()); });
  });
}

void SimulatedNode::Apply(const LoadPacked& load) {
  world_.Unpack(id_, load, [this, run = load.run](const Bytes& blob) { Store(run, blob); });
}

void SimulatedNode::Apply(const FetchEnded& ended) {
  while (auto waiter = waiting_.extract({ended.run, ended.hash})) {
    Later({}, std::bind_front(std::move(waiter.mapped()), ended.error));
  }
}

void SimulatedNode::Apply(const RootEnded& ended) {
  Later({}, [this, ended] { world_.OnRootEnded(id_, ended); });
}

void SimulatedNode::Apply(const DoubtLead& doubt) { world_.OnLeadDoubted(id_, *doubt.ticket); }

void SimulatedNode::Apply(const Stalled& stalled) { ++world_.job(stalled.run).stalls; }

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Compute& compute) {
  if (compute.time && attempt.ticket->has_checkpoints() && !attempt.task.has_forked()) {
    attempt.progress.left_to_compute = *compute.time;
    return ComputeSlice(attempt);
  }
  const Duration took = compute.time ? world_.Slowed(id_, *compute.time) : std::chrono::years(1);
  attempt.unsliced = {world_.now(), world_.now() + took};
  if (!compute.time) return;
  attempt.cpu += *compute.time;
  ContinueAfter(took, attempt.id.serial);
}

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Scan& scan) {
  attempt.scanned_bytes += scan.size_bytes;
  const Time fetched = world_.now() + 5ns * static_cast<std::int64_t>(scan.size_bytes);
  const Time whole = whole_from_.try_emplace({attempt.id.run, scan.snapshot}, fetched).first->second;
  ContinueAfter(std::max(whole - world_.now(), Duration()), attempt.id.serial);
}

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Make& make) {
  auto& [node, version] = world_.job(attempt.id.run).made_on[attempt.id.task];
  node = id_;
  ++version;
  attempt.data.bytes += make.size_bytes;
  attempt.fresh_bytes += make.size_bytes;
  ContinueAfter({}, attempt.id.serial);
}

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Use& use) {
  Job& job = world_.job(attempt.id.run);
  const auto made = job.made_on.find(use.origin);
  if (made == job.made_on.end()) return ContinueAfter({}, attempt.id.serial);
  const auto [maker, version] = made->second;
  const auto [here, is_new] = bulk_from_.try_emplace({attempt.id.run, use.origin, version, use.piece}, world_.now());
  if (is_new && maker != id_) {
    here->second += world_.MoveBulk(maker, id_, use.size_bytes);
    job.moved_bytes[attempt.id.task] += use.size_bytes;
  }
  const Duration wait = std::max(here->second - world_.now(), Duration());
  if (use.origin == attempt.id.task.Parent()) {
    attempt.data.parent = use.origin;
    attempt.scanned_bytes += use.size_bytes;
  }
  attempt.data.bytes += use.size_bytes;
  attempt.data.waited += wait;
  ContinueAfter(wait, attempt.id.serial);
}

// Every second, as SiteReader does.
void SimulatedNode::SayThatItWaits(const AttemptId& id, const std::shared_ptr<bool>& waiting) {
  if (!*waiting || !attempts_.contains(id.serial)) return;
  Tell([&](Scheduler& scheduler) { scheduler.SetFetching(id, true); });
  Later(1s, [=, this] { SayThatItWaits(id, waiting); });
}

void SimulatedNode::Serve(Attempt& attempt, const Ref& ref) {
  const AttemptId id = attempt.id;
  const auto waiting = std::make_shared<bool>(true);
  Later(3ms, [=, this] { SayThatItWaits(id, waiting); });
  Fetch(
      id.run, ref, [=, this] { return attempts_.contains(id.serial); },
      [=, this](const std::optional<Error>& error) {
        *waiting = false;
        if (error) return Serve(attempts_.at(id.serial), Ending(*error));
        Tell([&](Scheduler& scheduler) { scheduler.SetFetching(id, false); });
        Continue(id.serial);
      },
      id.task);
}

void SimulatedNode::Serve(Attempt& attempt, const std::shared_ptr<const ForkSpec>& fork) {
  whole_from_[{attempt.id.run, fork->snapshot.hash}] = world_.now();
  ContinueAfter({}, attempt.id.serial);
  const FreshBlobs fresh{std::exchange(attempt.fresh_bytes, 0)};
  Tell([&](Scheduler& scheduler) { scheduler.Fork(attempt.id, fork, fresh, world_.job(attempt.id.run).forecast); });
}

void SimulatedNode::Serve(Attempt& attempt, const ClockReading& reading) {
  world_.ReadClock(id_, *attempt.ticket, reading, [this, serial = attempt.id.serial](const Result<Duration>& time) {
    const auto found = attempts_.find(serial);
    if (found == attempts_.end()) return;
    if (!time) return Serve(found->second, Ending(time.error()));
    found->second.task.Deliver(*time);
    found->second.progress.readings.push_back(*time);
    Continue(serial);
  });
}

void SimulatedNode::Serve(Attempt& attempt, const Join& join) {
  Tell([&](Scheduler& scheduler) {
    std::vector<Ending> endings = scheduler.Await(attempt.id, {join.first_child, join.index, join.end});
    if (!endings.empty()) ContinueAfter({}, attempt.id.serial);
    attempt.task.Deliver(std::move(endings));
  });
}

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Grant& grant) {
  ContinueAfter({}, attempt.id.serial);
  Tell([&](Scheduler& scheduler) { scheduler.Grant(attempt.id, grant.first_child, grant.index, grant.range); });
}

void SimulatedNode::Serve(Attempt& attempt, const ModelTask::Abandon& abandon) {
  ContinueAfter({}, attempt.id.serial);
  Tell([&](Scheduler& scheduler) { scheduler.Abandon(attempt.id, abandon.first_child); });
}

void SimulatedNode::Serve(Attempt& attempt, const Ending& ending) {
  const AttemptId id = attempt.id;
  if (std::holds_alternative<Answer>(ending)) world_.job(id.run).finished_on[id.task] = id_;
  const Duration took = world_.now() - attempt.started;
  attempt.data.reads_little = attempt.data.bytes == 0;
  const Cost cost{.wall = took,
                  .cpu = took,
                  .faulted_bytes = attempt.scanned_bytes,
                  .made = attempt.task.made(),
                  .data = attempt.data,
                  .sandbox_cpu = attempt.cpu};
  if (const auto* answer = std::get_if<Answer>(&ending);
      answer != nullptr && !answer->needs_heap && !id.task.is_root()) {
    world_.OnTaskEnded(id_, id.run, FinishedOf(attempt.task.spec(), *answer, took));
  }
  attempts_.erase(id.serial);
  Tell([&](Scheduler& scheduler) { scheduler.Finish(id, ending, cost); });
}

}  // namespace tine::schedule::testing
