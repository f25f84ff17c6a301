#include "cluster/node/run_packs.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "cluster/catalog/pack_parts.h"
#include "cluster/catalog/saved_progress.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/pull.h"
#include "cluster/node/room.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// With a node away or full, two copies are better than none. The third is added when it can be.
constexpr std::size_t kFewestCopiesOfTasks = kCopies - 1;
constexpr std::size_t kMostOpenPacks = 2;
constexpr std::size_t kPacksReadAtOnce = 8;
constexpr std::chrono::milliseconds kLongestFlushPause{100};

}  // namespace

class RunPacks::OpenPack {
 public:
  OpenPack(const Catalog& catalog, const FileRef& pack, std::vector<NodeId> holders, const std::stop_token& stop)
      : file(pack), errand(catalog.peers, stop), source(errand, std::move(holders)) {}

  const FileRef file;
  Errand errand;
  RemoteBlobs source;
  std::optional<PackReader> reader;
};

Result<PlacePack::Reply> RunPacks::Place(const PlacePack& request) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  const PackGroup group = request.group ? *request.group : ledger_.ChooseGroup(request.bytes, request.passed, *view);
  std::vector<Member> holders = ledger_.Place(group, *view, request.failures);
  const std::size_t fewest = is_last_chance_ ? 1 : kFewestCopiesOfTasks;
  lacks_holders_ = holders.size() < view->copies();
  if (holders.size() < std::min(fewest, view->copies()))
    return std::unexpected(ExplainShortage(*view, request.failures));
  return PlacePack::Reply{
      .group = group, .holders = std::move(holders), .is_last_chance = is_last_chance_, .run_bytes = size_bytes_};
}

void RunPacks::Add(const PackContents& contents, std::span<const Member> holders) {
  const MutexLock lock(mutex_);
  if (ledger_.Add(contents, holders)) size_bytes_ += contents.pack.file.size;
}

std::vector<Member> RunPacks::PlaceRecord(const Failures& failures) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  return ledger_.Place(PackGroup::kWithRecord, *view, failures);
}

std::vector<Member> RunPacks::record_holders() const {
  const MutexLock lock(mutex_);
  return ledger_.HoldersOf(PackGroup::kWithRecord);
}

std::vector<NodeId> RunPacks::nodes() const {
  const MutexLock lock(mutex_);
  return {ledger_.nodes().begin(), ledger_.nodes().end()};
}

std::vector<NodeId> RunPacks::NeededNodes() const {
  const MutexLock lock(mutex_);
  return ledger_.NeededNodes();
}

std::vector<std::vector<Member>> RunPacks::CopySets() const {
  const MutexLock lock(mutex_);
  return ledger_.CopySets();
}

std::uint64_t RunPacks::version() const {
  const MutexLock lock(mutex_);
  return ledger_.version();
}

std::uint64_t RunPacks::size_bytes() const {
  const MutexLock lock(mutex_);
  return size_bytes_;
}

schedule::Indexes RunPacks::ChildrenShortOfCopies() const {
  const std::size_t copies = catalog_.peers.view()->copies();
  schedule::Indexes children;
  const MutexLock lock(mutex_);
  for (const PackLedger::Entry& entry : ledger_.entries()) {
    const std::vector<NodeId> nodes = NodesOf(entry.holders);  // One may be there in two lives.
    if (std::set(nodes.begin(), nodes.end()).size() >= copies) continue;
    for (const TaskId& task : entry.contents.tasks) {
      if (task.empty() || task.is_root() || ledger_.FindPackOf(task) != &entry) continue;
      children.add(TaskId::FirstTryOf(task.AncestorAt(1).number()));
    }
  }
  return children;
}

std::pair<std::vector<PackContents>, std::vector<std::vector<Member>>> RunPacks::List(std::size_t first) const {
  std::vector<PackContents> contents;
  std::vector<std::vector<Member>> holders;
  const MutexLock lock(mutex_);
  for (const PackLedger::Entry& entry : ledger_.entries()) {
    if (holders.size() >= first) contents.push_back(entry.contents);
    holders.push_back(entry.holders);
  }
  return {std::move(contents), std::move(holders)};
}

void RunPacks::Flush(std::vector<NodeId> nodes, const std::stop_token& stop) const {
  AskUntilDone(std::move(nodes), [&] { return FlushPacks{run_}; }, kLongestFlushPause, stop);
}

void RunPacks::AwaitWorkers(std::vector<NodeId> nodes, Deadline ended_by, const std::stop_token& stop) const {
  AskUntilDone(std::move(nodes), [&] { return FlushPacks{run_, After(0s) - ended_by}; }, 1s, stop);
}

void RunPacks::AskUntilDone(std::vector<NodeId> nodes, const std::function<FlushPacks()>& request,
                            std::chrono::milliseconds longest_pause, const std::stop_token& stop) const {
  Errand errand(catalog_.peers, stop);
  for (std::chrono::milliseconds pause = 2ms; true; pause = std::min(pause + pause / 2, longest_pause)) {
    const std::vector<Result<bool>> are_done = errand.AskAll(nodes, request());
    std::vector<NodeId> busy;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (!are_done[i].value_or(true)) busy.push_back(nodes[i]);
    }
    nodes = std::move(busy);
    if (nodes.empty() || !Sleep(pause, stop)) return;
  }
}

bool RunPacks::NeedsMending() {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  return !ledger_.Plan(*view, After(0s), /*is_patient=*/true).empty();
}

bool RunPacks::Mend(const RunEntry& entry, bool is_patient, const std::stop_token& stop) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::vector<PackLedger::Copy> plan;
  {
    const MutexLock lock(mutex_);
    plan = ledger_.Plan(*view, After(0s), is_patient);
  }
  std::map<NodeId, KeepPacks> requests;
  for (const PackLedger::Copy& copy : plan) requests[copy.to.node] = {entry, copy.packs, {copy.to}, copy.sources};
  const auto replies = Errand(catalog_.peers, stop).AskEach(std::move(requests));
  if (stop.stop_requested()) return false;
  const MutexLock lock(mutex_);
  for (const PackLedger::Copy& copy : plan) {
    const Result<KeepPacks::Reply>& lacking = replies.at(copy.to.node);
    lacking ? ledger_.OnCopied(copy, *lacking) : ledger_.OnFailure(copy.to.node, lacking.error(), After(0s));
    if (lacking && !lacking->empty()) {
      spdlog::warn("run {}: {} of its packs are lost, so their tasks may run again", ToString(run_), lacking->size());
    }
  }
  return !plan.empty();
}

void RunPacks::MendAll(const RunEntry& entry, const std::stop_token& stop) {
  // Each round copies something, finds it lost or rules a node out. But a node is not ruled out for good.
  for (unsigned idle_rounds = 0; idle_rounds < kCopies;) {
    const std::uint64_t before = version();
    if (!Mend(entry, /*is_patient=*/false, stop)) break;
    idle_rounds = version() == before ? idle_rounds + 1 : 0;
  }
}

std::vector<NodeId> RunPacks::AwaitedHolders() const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::set<NodeId> awaited;
  const MutexLock lock(mutex_);
  for (const PackLedger::Entry& entry : ledger_.entries()) {
    const std::vector<NodeId> nodes = NodesOf(entry.holders);
    const auto is_live = [&](NodeId node) { return view->live.contains(node); };
    if (std::ranges::any_of(nodes, is_live) || !ledger_.IsNeededForTasks(entry)) continue;
    for (const NodeId node : nodes) {
      if (!view->removed.contains(node)) awaited.insert(node);
    }
  }
  return {awaited.begin(), awaited.end()};
}

std::vector<NodeId> RunPacks::TakeUnreached() {
  const MutexLock read_lock(read_mutex_);
  const MutexLock lock(mutex_);
  if (unreached_.empty()) return {};
  open_.clear();
  absent_.clear();
  const std::set<NodeId> nodes = std::exchange(unreached_, {});
  return {nodes.begin(), nodes.end()};
}

void RunPacks::NoteFailure(std::span<const Member> holders, const Error& error) const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  for (const NodeId node : NodesOf(holders)) {
    const bool has_answered = view->live.contains(node) && error.kind != ErrorKind::kUnavailable;
    if (!has_answered && !view->removed.contains(node)) unreached_.insert(node);
  }
}

void RunPacks::ForgetProofs() {
  const MutexLock lock(mutex_);
  ledger_.ForgetProofs();
}

std::vector<NodeId> RunPacks::LiveHolders() const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::vector<NodeId> holders = nodes();
  std::erase_if(holders, [&](NodeId node) { return !view->live.contains(node); });
  return holders;
}

PackedFiles RunPacks::AtHand() const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  return ledger_.AtHand(*view);
}

bool RunPacks::AreAtHand(std::span<const Pack> packs) const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const MutexLock lock(mutex_);
  for (const Pack& pack : packs) {
    if (pack.group != PackGroup::kWithRecord && !ledger_.IsAtHand(pack.file, *view)) return false;
  }
  return true;
}

Result<std::vector<Part>> RunPacks::PartsOf(std::span<const Pack> packs, BlobSink& sink) const {
  std::vector<Part> parts;
  for (const auto& [group, part] : TRY(PackParts(packs, sink))) {
    const MutexLock lock(mutex_);
    parts.emplace_back(part).holders = ledger_.HoldersOf(group);
  }
  return parts;
}

Result<std::unique_ptr<RunPacks::OpenPack>> RunPacks::Open(const Pack& pack, std::span<const Member> holders,
                                                           const std::stop_token& stop) const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::vector<NodeId> nodes = view->LiveFirst(NodesOf(holders));
  std::erase_if(nodes, [&](NodeId node) { return !view->live.contains(node); });
  auto open = std::make_unique<OpenPack>(catalog_, pack.file, std::move(nodes), stop);
  open->reader = TRY(PackReader::Open(open->source, pack));
  return open;
}

void RunPacks::ReadAnswers(const IsWanted& wanted, const AnswerVisitor& visit, const std::stop_token& stop) const {
  const auto [all, holders] = List(0);
  const auto read = [&](std::size_t i) -> Result<> {
    const auto is_wanted = [&](const TaskId& task) { return task.depth() == 1 && wanted(all[i].maker, task); };
    if (std::ranges::none_of(all[i].tasks, is_wanted)) return {};
    const std::unique_ptr<OpenPack> open = TRY(Open(all[i].pack, holders[i], stop));
    visit(all[i].maker, TRY(ReadAnswersIn(*open->reader, all[i])));
    return {};
  };
  ForEachInParallel(all.size(), kPacksReadAtOnce, [&](std::size_t i) {
    if (const Result<> done = read(i); !done) NoteFailure(holders[i], done.error());
  });
}

bool RunPacks::Has(const TaskId& task) const {
  const MutexLock lock(mutex_);
  return ledger_.FindPackOf(task) != nullptr;
}

bool RunPacks::MayHave(const Ref& ref) {
  const MutexLock lock(mutex_);
  const PackLedger::Entry* entry = ledger_.FindPackOf(ref.origin);
  return entry != nullptr && !closed_.stop_requested() && !absent_.contains({entry->contents.pack.file, ref.hash}) &&
         !absent_.contains({entry->contents.pack.file, Hash()});
}

Result<Blob> RunPacks::Get(const Ref& ref) {
  if (!MayHave(ref)) return Fail(ErrorKind::kNotFound, "task {} has not been saved", ref.origin.ToString());
  Pack pack;
  std::vector<Member> holders;
  {
    const MutexLock lock(mutex_);
    const PackLedger::Entry& entry = *ledger_.FindPackOf(ref.origin);
    pack = entry.contents.pack;
    holders = entry.holders;
  }
  return Read(pack, holders, ref);
}

Result<Blob> RunPacks::Read(const Pack& pack, std::span<const Member> holders, const Ref& ref) {
  const auto give_up = [&](const Hash& hash, Error error) {
    if (hash.empty()) NoteFailure(holders, error);
    const MutexLock lock(mutex_);
    absent_.emplace(pack.file, hash);
    return std::unexpected(std::move(error));
  };
  const MutexLock lock(read_mutex_);
  const auto found = std::ranges::find_if(open_, [&](const auto& open) { return open->file == pack.file; });
  if (found != open_.end()) {
    open_.splice(open_.begin(), open_, found);
  } else {
    Result<std::unique_ptr<OpenPack>> opened = Open(pack, holders, closed_.get_token());
    if (!opened) return give_up(Hash(), opened.error());
    open_.push_front(*std::move(opened));
    if (open_.size() > kMostOpenPacks) open_.pop_back();
  }
  PackReader& reader = *open_.front()->reader;
  const Result<Blob> blob = reader.Get(ref);
  return blob ? blob : give_up(reader.Contains(ref.hash) ? Hash() : ref.hash, blob.error());
}

Result<KeepPacks::Reply> KeepPacksHere(const Catalog& catalog, const KeepPacks& request) {
  // Progress is mostly what it was a moment ago, and acknowledges nothing, so it is not read back.
  const auto find_lacking = [&](const std::vector<FileRef>& files) {
    return request.is_progress ? catalog.vault.Lacking(files) : catalog.holdings.LackingForRun(request.entry.id, files);
  };
  std::vector<FileRef> lacking = TRY(find_lacking(request.files));
  if (!lacking.empty() && !request.sources.empty()) {
    std::vector<WantedFile> wanted;
    std::uint64_t bytes = 0;
    for (const FileRef& file : lacking) {
      std::erase(wanted.emplace_back(file, request.sources).sources, catalog.peers.self());
      bytes += file.size;
    }
    const std::uint64_t spare_bytes = request.is_progress ? kLeastUsefulBytes : BytesSparedBy(bytes);
    TRY(CheckHasRoom(catalog.peers.self(), catalog.vault.FreeBytes(), bytes + spare_bytes));
    catalog.holdings.ExpectRepair(lacking, After(0s));
    Errand errand(catalog.peers);
    std::vector<FileRef> fetched;
    const std::vector<Result<>> pulled = TRY(PullFiles(errand, wanted, catalog.vault));
    lacking.clear();
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      if (!pulled[i] && pulled[i].error().kind != ErrorKind::kNotFound) return std::unexpected(pulled[i].error());
      (pulled[i] ? fetched : lacking).push_back(wanted[i].file);
    }
    if (!TRY(find_lacking(fetched)).empty()) {
      return Fail(ErrorKind::kUnavailable, "{} does not keep what it fetches; check its disk",
                  ToString(catalog.peers.self()));
    }
  }
  std::vector<FileRef> whole = request.files;
  std::erase_if(whole, [&](const FileRef& file) { return std::ranges::count(lacking, file) > 0; });
  TRY(catalog.holdings.KeepWhileOpen(request.entry, whole, request.is_progress ? &request.last_progress : nullptr));
  return lacking;
}

}  // namespace tine
