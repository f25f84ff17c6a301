#include "cluster/node/admission.h"

#include "abi/layout.h"
#include "base/memory/budget.h"
#include "cluster/catalog/job_parts.h"
#include "net/authority.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr std::size_t kMaxSpecBytes = 512 << 10;  // Every node that helps with the run is sent it.
constexpr std::size_t kMaxStoredFiles = kMaxSpecBytes / sizeof(Hash);
constexpr std::size_t kHoldersAskedAtOnce = 4;

// --memory, up to 64 GiB.
std::uint64_t MemoryBytes() { return 256 * BufferBytes(32 * kMostBytesReadAtOnce / 256); }

// Each holder reads all of a record, which takes several times its size. Only an imported one has not had to fit in a
// lead. The administrator restores backups, and so may bring any that a lead of this size could have made.
std::uint64_t MaxImportedRecordBytes(const User& user) {
  constexpr std::uint64_t kLeastBytes = 4 << 20;
  return std::max(kLeastBytes, MemoryBytes() / (IsAdministrator(user) ? 2 : 32));
}

}  // namespace

Result<> CheckBounds(const User& user, const SubmitRun& request) {
  const RunSpec& spec = request.spec;
  if (spec.job.program.size == 0) return Fail(ErrorKind::kBadInput, "the program is empty");
  TRY(spec.CheckName());
  if (spec.submit_time.count() < 0) return Fail(ErrorKind::kBadInput, "the job's time is before 1970; set the clock");
  if (Encode(spec).size() - Encode(spec.job.test_files).size() > kMaxSpecBytes ||
      request.stored.size() > kMaxStoredFiles) {
    return Fail(ErrorKind::kBadInput, "the job's arguments and list of inputs pass {} KiB; pack them into one input",
                kMaxSpecBytes >> 10);
  }
  if (const std::uint64_t most_bytes = MemoryBytes();
      !request.imported && spec.given_log && spec.given_log->size > most_bytes) {
    return Fail(ErrorKind::kBadInput, "the input log, which its lead must hold, passes a node's {} MiB; raise --memory",
                most_bytes >> 20);
  }
  if (!request.imported) return {};
  if (spec.excerpt) return Fail(ErrorKind::kBadInput, "an excerpt cannot be imported; export the run that it is of");
  // Every list of runs has it.
  if (const auto& cause = request.imported->gist.cause;
      cause && !cause->task.empty() && cause->task.depth() > abi::kMaxDepth) {
    return Fail(ErrorKind::kBadInput, "the run blames a task that is nested more than {} deep", abi::kMaxDepth);
  }
  if (request.imported->results.file.size <= MaxImportedRecordBytes(user)) return {};
  return Fail(ErrorKind::kBadInput,
              "the run's record, with its list of outputs, passes {} MiB; import it to nodes with more --memory",
              MaxImportedRecordBytes(user) >> 20);
}

void AbridgeLiveNames(RunSpec& spec) {
  constexpr std::size_t kMostBytes = 8 << 10;
  if (Encode(spec.live_names).size() > kMostBytes) spec.live_names = {kAnyLiveName};
}

bool IsSameRun(const RunEntry& entry, const SubmitRun& request) {
  if (entry.stage == RunStage::kRemoved || !HasJob(entry, request.spec.job)) return false;
  // Whoever may read it may import it again: that can only bring back files that it names.
  if (const auto& imported = request.imported) {
    return entry.status == imported->status &&
           (entry.results() == nullptr || entry.results()->file == imported->results.file);
  }
  RunSpec asked = request.spec;
  asked.job = entry.spec.job;
  asked.weight = entry.spec.weight;
  asked.groups = entry.spec.groups;
  asked.submit_time = std::min(asked.submit_time, entry.spec.submit_time);
  return Encode(asked) == Encode(entry.spec);
}

Result<StoredEntry> ReadOwnEntry(const Catalog& catalog, const User& user, const SubmitRun& request, etcd::Era era) {
  // In this order, or a run could be put back between the two.
  const bool knows_every_run = TRY(catalog.census.KnowsEveryRun());
  StoredEntry stored = TRY(catalog.table.Read(request.run));
  if (catalog.census.era() != era) return Fail(ErrorKind::kUnavailable, "etcd has just gone back; try again");
  if (!MayRead(user, stored.entry.spec)) return IdNotFree();
  if (stored.revision != 0) return IsSameRun(stored.entry, request) ? Result<StoredEntry>(stored) : IdNotFree();
  if (knows_every_run || WasMadeInEra(request.run, std::to_underlying(era))) return stored;
  if (request.imported || request.era != era) {
    // It may be this request's own run that was forgotten, so another id will not do until that is known.
    if (!TRY(catalog.census.ReadComplete()).may_have_lost_runs()) {
      return Fail(ErrorKind::kUnavailable, "the nodes have only just put back their runs; try again");
    }
    if (!request.imported) return stored;  // It will be given up.
  }
  // Only the administrator's word will do for what a lost run was.
  return IsAdministrator(user) ? Result<StoredEntry>(stored) : IdNotFree();
}

Result<> CheckPossession(const Catalog& catalog, const User& user, const SubmitRun& request) {
  if (IsAdministrator(user)) return {};
  ListPossessed question{user};
  for (const FileRef& file : Manifest{.spec = request.spec}.Files()) question.parts.push_back({file});
  std::vector<Part> uploads = request.stored;
  if (request.imported) uploads.push_back(request.imported->results);
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::array<std::set<NodeId>, kCopies> rounds;  // One holder of each upload is mostly enough.
  for (const Part& part : uploads) {
    if (request.imported && part.is_output()) question.parts.push_back(part);
    std::vector<NodeId> holders = NodesOf(part.holders);
    std::erase_if(holders, [&](NodeId node) { return std::to_underlying(node) >= view->hosts.size(); });
    holders.resize(std::min(holders.size(), kCopies));
    for (std::size_t i = 0; const NodeId node : view->LiveFirst(std::move(holders))) rounds.at(i++).insert(node);
  }
  for (const std::set<NodeId>& round : rounds) {
    const std::vector nodes(round.begin(), round.end());
    for (std::span<const NodeId> rest = nodes; !rest.empty();) {
      const std::span<const NodeId> some = rest.first(std::min(rest.size(), kHoldersAskedAtOnce));
      rest = rest.subspan(some.size());
      for (const Result<ListPossessed::Reply>& places : Errand(catalog.peers).AskAll(some, question)) {
        for (const std::uint32_t place : places.value_or(ListPossessed::Reply())) {
          if (place < question.parts.size()) question.parts[place] = {};
        }
      }
      std::erase(question.parts, Part());
      if (question.parts.empty()) return {};
    }
  }
  return Fail(ErrorKind::kNotFound, "one of the run's files was not uploaded, or has been lost since; submit it again");
}

}  // namespace tine
