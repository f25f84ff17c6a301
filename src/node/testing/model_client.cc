#include "node/testing/model_client.h"

#include "catalog/transfer.h"
#include "run/run_id.h"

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
}

template <class Request>
Result<typename Request::Reply> ModelClient::Call(Request request) {
  const auto node = NodeId(cluster_.Below(cluster_.node_count()));
  return DecodeReply<typename Request::Reply>(TRY(cluster_.Ask(node, EncodeRequest(UserRequest(std::move(request))))));
}

std::vector<Bytes> ModelClient::Exchange(std::span<const NodeId> nodes, PeerRequest request) {
  Result<std::vector<Bytes>> replies = Call(Relay{{nodes.begin(), nodes.end()}, std::move(request)});
  return replies ? *std::move(replies) : std::vector(nodes.size(), EncodeError(replies.error()));
}

void ModelClient::Persist(const std::function<Result<>()>& attempt) {
  while (!attempt()) cluster_.threads().Sleep(cluster_.dice().Below(400ms));
}

void ModelClient::Submit() {
  Persist([&]() -> Result<> {
    SubmitRun submission{run_, spec_};
    for (const FileRef& file : spec_.Files()) {
      const Part& part = submission.stored.emplace_back(file, false, TRY(Call(PlaceFile{file})));
      TRY(PushFiles(*this, NodesOf(part.holders), {file}, files_));
    }
    TRY(Call(std::move(submission)));
    return {};
  });
}

void ModelClient::Stop(bool remove) {
  Persist([&]() -> Result<> {
    const Result<Done> stopped = Call(StopRun{run_, remove});
    if (stopped || stopped.error().kind == ErrorKind::kNotFound) return {};
    return std::unexpected(stopped.error());
  });
}

RunEntry ModelClient::Wait() {
  RunEntry entry;
  Persist([&]() -> Result<> {
    entry = TRY(Call(FindRun{run_}));
    if (entry.stage != RunStage::kSettled) return Fail(ErrorKind::kUnavailable, "not yet");
    return {};
  });
  if (IsAnswer(entry.status)) results_ = entry.results()->file;
  return entry;
}

Result<> ModelClient::Verify() {
  const RunEntry entry = TRY(Call(FindRun{run_}));
  if (entry.results() == nullptr || entry.results()->file != results_) {
    cluster_.Breach(fmt::format("run {} no longer has the result that its client was told", ToString(run_)));
    return {};
  }
  RemoteBlobs source(*this, entry.Holders());
  for (const FileRef& file : spec_.Files()) TRY(FileReader(source, file).ReadAll());
  return Replay(TRY(SavedResults::Load(source, *results_)), source);
}

Result<> ModelClient::Replay(const SavedResults& results, BlobSource& source) {
  const Bytes text = TRY(FileReader(source, results.record.stdout_text).ReadAll());
  const InputLog log = TRY(InputLog::Load(source, results.input_log));
  const schedule::Answer serial = RunSerially(program_, [&](const schedule::testing::ClockReading& reading) {
    const std::span<const LogEntry> chain = log.Chain(reading.task);
    return reading.position < chain.size() ? chain[reading.position].value.time : Duration();
  });
  if (!AsText(text).starts_with(AsText(*serial.bytes))) {
    cluster_.Breach(
        fmt::format("run {}: its answer is not the one that a serial run gives from its log", ToString(run_)));
  }
  return {};
}

Result<> ModelClient::Audit() {
  const RunEntry entry = cluster_.entries().at(run_);
  const std::vector<NodeId> keepers = entry.Keepers();
  for (std::uint32_t id = 0; id < cluster_.node_count(); ++id) {
    Roles& roles = *cluster_.roles(NodeId{id});
    const std::vector<LogName> logs = roles.logs().With([](LogReplica& replica) { return replica.List(); });
    const bool spare = std::ranges::count(keepers, NodeId{id}) == 0 && roles.holdings().Find(run_);
    if (spare || std::ranges::count(logs, run_, &LogName::run) > 0) {
      return Fail(ErrorKind::kUnavailable, "node {} does not let go of its {}", id, spare ? "copy" : "input log");
    }
  }
  if (entry.stage == RunStage::kRemoved || !results_) return {};
  TRY(Verify());
  RemoteBlobs source(*this, entry.Holders());
  for (const Part& part : entry.parts) TRY(CountCopies(entry, TRY(ListFiles(part, source))));
  return {};
}

Result<> ModelClient::CountCopies(const RunEntry& entry, const std::vector<FileRef>& files) {
  const auto copies = std::ranges::count_if(entry.Holders(), [&](NodeId node) {
    Holdings& holdings = cluster_.roles(node)->holdings();
    const Result<Holdings::Held> held = holdings.Find(run_);
    return held && std::ranges::all_of(files, [&](const FileRef& file) {
             return std::ranges::count(held->pins, file) > 0 && holdings.Scrub(file);
           });
  });
  if (copies >= std::min(3U, cluster_.node_count())) return {};
  return Fail(ErrorKind::kUnavailable, "a part of it has {} copies", copies);
}

}  // namespace tine::simulation
