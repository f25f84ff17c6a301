#include "cluster/node/testing/model_client.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/testing/census.h"
#include "runs/run/run_id.h"

namespace tine::simulation {

using namespace std::chrono_literals;

ModelClient::ModelClient(SimulatedCluster& cluster, schedule::testing::ModelProgram program)
    : cluster_(cluster), program_(std::move(program)), run_{cluster.dice().Roll() >> 16} {
  cluster.Define(run_, program_);
  // Every job shares the inputs. A large program goes in a pack, rather than in the vault's index; and an emptied
  // holder declines it.
  Bytes text = Encode(run_);
  if (cluster.dice().OneIn(4)) text.resize(2 * kChunkBytes + 1);
  spec_.job.program = WriteFile(files_, text).value();
  for (const auto& [hash, blob] : schedule::testing::SavedBlobs()) {
    spec_.job.inputs[hash.Hex()] = WriteFile(files_, blob).value();
  }
  if (cluster.has_large_jobs()) Enlarge();
}

// Few files go by many names, and crowd into a few groups. Half of them are shared with other jobs.
void ModelClient::Enlarge() {
  const unsigned groups = cluster_.dice().OneIn(4) ? kInputGroups : 3;
  std::vector<FileRef> inputs;
  for (std::uint64_t number = 0; inputs.size() < 12; ++number) {
    MemoryBlobs unused;
    const Bytes text = inputs.size() % 2 == 0 ? Encode(number) : Encode(number, run_);
    const PartRole group = GroupOf(WriteFile(unused, text).value());
    if (std::to_underlying(group) - std::to_underlying(PartRole::kFirstGroup) >= static_cast<int>(groups)) continue;
    inputs.push_back(WriteFile(files_, text).value());
  }
  for (unsigned i = 0; i <= kInputGroups; ++i) spec_.job.inputs[std::to_string(i)] = inputs[i % inputs.size()];
  spec_.job.arguments.emplace_back(4 << 10, 'x');
}

template <class Request>
Result<typename Request::Reply> ModelClient::Call(Request request) {
  const NodeId node = node_ ? *node_ : ChooseNode();
  const UserRequest any(std::move(request));
  spdlog::trace("run {}: its client makes request {} of {}", ToString(run_), any.index(), ToString(node));
  const Result<Bytes> bytes = cluster_.Ask(node, EncodeRequest(any));
  auto reply = bytes ? DecodeReply<typename Request::Reply>(*bytes) : std::unexpected(bytes.error());
  if (!reply) spdlog::trace("run {}: its client is told: {}", ToString(run_), reply.error().message);
  node_ = reply ? std::optional(node) : std::nullopt;
  return reply;
}

// Like the shipped client, it goes round the nodes, and passes once over each that says that it is unwell.
NodeId ModelClient::ChooseNode() {
  const std::vector<NodeId> nodes = Rank(PlacementKey{~std::to_underlying(run_)}, cluster_.config().AllNodes());
  while (true) {
    const NodeId node = nodes[nodes_tried_++ % nodes.size()];
    const Roles* roles = cluster_.roles(node);
    if (roles == nullptr || cluster_.paused(node) || roles->health().own_verdict().standing == health::Standing::kOk ||
        !passed_over_.insert(node).second) {
      return node;
    }
  }
}

std::vector<Bytes> ModelClient::Exchange(std::span<const NodeId> nodes, PeerRequest request) {
  Result<std::vector<Bytes>> replies = Call(Relay{{nodes.begin(), nodes.end()}, std::move(request)});
  const auto is_unreached = [](const Bytes& bytes) {
    const Result<Done> reply = DecodeReply<Done>(bytes);
    return !reply && reply.error().kind == ErrorKind::kUnavailable;
  };
  if (replies && std::ranges::any_of(*replies, is_unreached)) node_.reset();
  return replies ? *std::move(replies) : std::vector(nodes.size(), EncodeError(replies.error()));
}

void ModelClient::Persist(const std::function<Result<>()>& attempt) {
  while (!attempt()) cluster_.threads().Sleep(cluster_.dice().Below(400ms));
}

// As the shipped client does.
Result<std::vector<Member>> ModelClient::Store(const FileRef& file) {
  constexpr int kMostPlacings = 8;
  const PartRole role = RoleOf(file, spec_);
  Failures failures;
  for (int placing = 0; placing < kMostPlacings; ++placing) {
    std::vector<Member> holders = TRY(Call(PlaceFile{role == PartRole::kFile ? file : LandmarkOf(role), failures}));
    Failures fresh = TRY(PushFiles(*this, NodesOf(holders), {file}, files_));
    if (fresh.empty() && !holders.empty()) return holders;
    failures.merge(fresh);
    if (holders.empty()) break;
  }
  return Fail(ErrorKind::kUnavailable, "no node takes the file");
}

void ModelClient::Submit() {
  Persist([&]() -> Result<> {
    SubmitRun submission{run_, spec_};
    for (const FileRef& file : spec_.Files()) {
      Result<std::vector<Member>> holders;
      Persist([&] { return (holders = Store(file)) ? Result<>() : std::unexpected(holders.error()); });
      submission.stored.emplace_back(file, PartRole::kFile, *holders);
    }
    if (!era_) era_ = TRY(Call(ReadEra()));
    submission.era = *era_;
    const bool is_retry = cluster_.entries().contains(run_) && !may_be_purged_;
    const Result<RunEntry> accepted = Call(std::move(submission));
    if (!accepted && IsIdNotFree(accepted.error())) {
      if (is_retry) cluster_.Breach("a retried submission was refused its own id, so the job would run twice");
      run_ = MarkWithEra(RunId{cluster_.dice().Roll() >> 4}, std::to_underlying(*era_));
      cluster_.Define(run_, program_);
    }
    Hear(TRY(accepted), /*was_promised=*/false);
    return {};
  });
}

void ModelClient::Stop(bool remove) {
  may_be_removed_ |= remove;
  Persist([&]() -> Result<> {
    const Result<Done> stopped = Call(StopRun{{run_}, remove});
    if (stopped || stopped.error().kind == ErrorKind::kNotFound) return {};
    return std::unexpected(stopped.error());
  });
}

bool ModelClient::SaysThatItWaitsForItsLog(NodeId lead) {
  // The node that relays the question may be one that cannot be dialled.
  constexpr int kMostTries = 8;
  Result<Activity> activity = Ask(lead, ObserveRun{run_});
  for (int tries = 1; !activity && tries < kMostTries; ++tries) activity = Ask(lead, ObserveRun{run_});
  return activity && activity->waiting_for.contains("input log");
}

void ModelClient::Purge() {
  may_be_purged_ = true;
  Administer(PurgeRuns{{SeenRun{run_}}});
}

void ModelClient::Restore() { Administer(RestoreRun{{run_}}); }

void ModelClient::Administer(const UserRequest& request) {
  Persist([&]() -> Result<> {
    const Result<Done> reply =
        DecodeReply<Done>(TRY(cluster_.Ask(ChooseNode(), EncodeRequest(request), kAdministrator)));
    if (reply || reply.error().kind != ErrorKind::kUnavailable) return {};
    return std::unexpected(reply.error());
  });
}

RunEntry ModelClient::Wait() {
  RunEntry entry;
  Persist([&]() -> Result<> {
    const Result<RunEntry> found = Find();
    if (!found && found.error().kind == ErrorKind::kNotFound && cluster_.has_forgotten()) {
      entry.EndWithoutResults(RunStatus::kAborted, "etcd has forgotten it");
      return {};
    }
    entry = TRY(found);
    if (entry.stage != RunStage::kSettled) return Fail(ErrorKind::kUnavailable, "not yet");
    return {};
  });
  return entry;
}

void ModelClient::KeepAsking(std::chrono::milliseconds longest_pause) {
  while (true) {
    cluster_.threads().Sleep(cluster_.dice().Below(longest_pause));
    cluster_.dice().OneIn(4) ? List() : void(Find());
  }
}

void ModelClient::OnDisksLost(std::size_t emptied) {
  const unsigned loss = ++losses_;
  if (!std::exchange(acknowledged_, false)) return;
  is_served_ = true;
  const std::vector<NodeId> nodes = cluster_.config().AllNodes();
  Census census(cluster_, nodes);
  // With three disks gone, nobody can tell a result that was only proposed from one that lost to another.
  bool any_has_files = false;
  const auto has_copy = [&](NodeId node) {
    const bool has_files = census.CheckCopy(node, run_, *answer_->results()).has_value();
    any_has_files |= has_files;
    return has_files && (emptied < kCopies || census.IsSettledOn(node, run_));
  };
  const bool is_kept = std::ranges::any_of(nodes, has_copy);
  has_lost_every_copy_ = emptied >= kCopies && !any_has_files;
  if (!is_kept || losses_ != loss) return;
  acknowledged_ = true;
  is_served_ = false;
}

std::function<bool()> ModelClient::Promise() const {
  // A purged run's copies have gone, and etcd may have forgotten why.
  return [this, was_acknowledged = acknowledged_, losses = losses_] {
    return was_acknowledged && losses_ == losses && !(may_be_purged_ && cluster_.has_forgotten());
  };
}

Result<RunEntry> ModelClient::Find() {
  node_.reset();
  const auto is_promised = Promise();
  const unsigned losses = losses_;
  Result<RunEntry> entry = Call(FindRun{run_});
  if (entry) Hear(*entry, is_promised());
  // After a catastrophe, its results may have outlived its program. They must be served all the same.
  RunEntry served = entry.value_or(RunEntry());
  served.has_lost_part &= losses == 0;
  if (served.acknowledged() && losses_ == losses) acknowledged_ = is_served_ = true;
  if (!entry && entry.error().kind == ErrorKind::kNotFound && is_promised() && !may_be_removed_) {
    Breach("it was acknowledged, and a client was told that there is no such run");
  }
  return entry;
}

void ModelClient::List() {
  node_.reset();
  const auto is_promised = Promise();
  const Result<std::vector<RunSummary>> runs = Call(ListRuns());
  if (!runs || !is_promised()) return;
  const auto listed = std::ranges::find(*runs, run_, &RunSummary::id);
  if (listed == runs->end()) {
    if (!may_be_removed_) Breach("it was acknowledged, and a client was given a list without it");
  } else if (Encode(listed->status, listed->gist) != Encode(answer_->status, answer_->gist)) {
    Breach("a client was given a list with a second answer, or with none");
  }
}

void ModelClient::Hear(const RunEntry& entry, bool was_promised) {
  if (entry.stage != RunStage::kSettled) return;
  if (!answer_ && IsAnswer(entry.status)) answer_ = entry;
  if (!IsAnswer(entry.status)) {
    if (was_promised) Breach("it was acknowledged, and a client was told that it has no answer");
    return;
  }
  // A replaced lead's proposal may be all that is left (K8). Only its statistics may differ, and it must then stay.
  const auto substance = [](const RunEntry& told) {
    return Encode(told.id, told.spec, told.status, told.gist.cause, told.gist.tasks, told.gist.failed_tasks);
  };
  if (has_lost_every_copy_ && entry.epoch < answer_->epoch && substance(entry) == substance(*answer_) &&
      cluster_.HaveSameAnswer(run_, entry.epoch, answer_->epoch)) {
    has_lost_every_copy_ = false;
    answer_ = entry;
  }
  const auto essence = [](const RunEntry& told) {
    return Encode(told.id, told.spec, told.status, told.gist, told.results() ? told.results()->file : FileRef());
  };
  if (essence(entry) != essence(*answer_)) Breach("a client was told a second answer");
}

void ModelClient::Breach(std::string_view what) { cluster_.Breach(fmt::format("run {}: {}", ToString(run_), what)); }

Result<> ModelClient::Verify() {
  Result<RunEntry> found = Find();
  for (std::uint32_t tries = 0; !found && tries < cluster_.node_count(); ++tries) found = Find();
  const RunEntry entry = TRY(std::move(found));
  if (entry.results() == nullptr) return Fail(ErrorKind::kUnavailable, "it has no result any more");
  RemoteBlobs source(*this, entry.Holders(), entry.id);
  if (Encode(TRY(LoadJob(entry, source))) != Encode(spec_.job)) Breach("it has another job");
  for (const FileRef& file : spec_.Files()) TRY(FileReader(source, file).ReadAll());
  return Replay(TRY(SavedResults::Load(source, entry.results()->file)), source);
}

Result<> ModelClient::Replay(const SavedResults& results, BlobSource& source) {
  const Bytes text = TRY(FileReader(source, results.record.stdout_text).ReadAll());
  const InputLog log = TRY(InputLog::Load(source, results.input_log));
  const schedule::Answer serial = RunSerially(program_, [&](const schedule::testing::ClockReading& reading) {
    const std::span<const LogEntry> chain = log.Chain(reading.task);
    return reading.position < chain.size() ? chain[reading.position].value.time : Duration();
  });
  if (!AsText(text).starts_with(AsText(*serial.bytes))) {
    Breach("its answer is not the one that a serial run gives from its log");
  }
  const std::vector<Ref> made = TRY(Decode<schedule::testing::ModelState>(*serial.bytes, "result")).blobs;
  UnpackedBlobs outputs(results.record, {&source, [](BlobSource*) {}});
  for (std::size_t i = 0; i < made.size(); ++i) {
    const auto file = results.record.files.find(std::to_string(i));
    if (file == results.record.files.end() ||
        HashBytes(TRY(FileReader(outputs, file->second).ReadAll())) != made[i].hash) {
      Breach("its files are not those that a serial run makes");
    }
  }
  return {};
}

Result<> ModelClient::Audit(const std::vector<NodeId>& sound, const std::set<NodeId>& useless, bool lead_may_not_know) {
  if (!cluster_.entries().contains(run_)) {
    return answer_ && !may_be_purged_ ? Fail(ErrorKind::kUnavailable, "etcd does not have it") : Result<>();
  }
  const RunEntry entry = cluster_.entries().at(run_);
  const std::vector<NodeId> keepers = entry.Keepers();
  for (const NodeId node : sound) {
    Roles* roles = cluster_.roles(node);
    if (roles == nullptr) return Fail(ErrorKind::kUnavailable, "{} is down", ToString(node));
    const std::vector<LogName> logs = roles->logs().With([](LogReplica& replica) { return replica.List(); });
    const bool spare = std::ranges::count(keepers, node) == 0 && roles->holdings().Find(run_);
    const auto is_left_over = [&](const LogName& log) {
      const bool is_replaced = log.generation.epoch < entry.epoch || entry.stage == RunStage::kRemoved;
      return log.run == run_ && !(lead_may_not_know && is_replaced);
    };
    if (spare || std::ranges::any_of(logs, is_left_over)) {
      return Fail(ErrorKind::kUnavailable, "{} does not let go of its {}", ToString(node),
                  spare ? "copy" : "input log");
    }
  }
  if (may_be_purged_ && (entry.stage == RunStage::kRemoved || cluster_.has_forgotten())) return {};
  // Nobody has heard its answer, but the next loss must wait for its repair too.
  if (!answer_) return entry.has_settled_results() && !entry.has_lost_part ? CountCopies(entry, useless) : Result<>();
  if (entry.results() == nullptr) return Fail(ErrorKind::kUnavailable, "it has no result any more");
  TRY(CountCopies(entry, useless));
  return entry.binned && may_be_removed_ ? Result<>() : Verify();
}

Result<> ModelClient::CountCopies(const RunEntry& entry, const std::set<NodeId>& useless) {
  const std::size_t wanted = std::min(kCopies, cluster_.config().nodes.size());
  const auto is_useless = [&](NodeId node) { return useless.contains(node); };
  if (const auto holders = entry.Holders(); std::ranges::any_of(holders, is_useless)) {
    return Fail(ErrorKind::kUnavailable, "it still counts on {}", ToString(*std::ranges::find_if(holders, is_useless)));
  }
  Census census(cluster_, entry.Holders());
  for (const Part& part : entry.parts) {
    if (part.holders.size() < wanted) return Fail(ErrorKind::kUnavailable, "a part of it has too few holders");
    for (const NodeId node : NodesOf(part.holders)) {
      if (const Result<> copy = census.CheckCopy(node, run_, part); !copy) {
        return Fail(ErrorKind::kUnavailable, "a copy that counts is not there: on {}, {}", ToString(node),
                    copy.error().message);
      }
    }
  }
  return {};
}

void ModelClient::CheckNewCopies(Time submitted, const std::map<NodeId, Time>& damaged_at) {
  if (cluster_.has_forgotten()) return;
  const RunEntry entry = cluster_.entries().at(run_);
  std::vector<NodeId> holders = entry.Holders();
  std::erase_if(holders, [&](NodeId node) { return !damaged_at.contains(node) || damaged_at.at(node) >= submitted; });
  Census census(cluster_, holders);
  for (const Part& part : entry.parts) {
    for (const NodeId node : NodesOf(part.holders)) {
      if (std::ranges::count(holders, node) == 0) continue;
      if (const Result<> copy = census.CheckCopy(node, run_, part); !copy) {
        Breach(fmt::format("it was acknowledged with a copy that is not there: on {}, {}", ToString(node),
                           copy.error().message));
      }
    }
  }
}

}  // namespace tine::simulation
