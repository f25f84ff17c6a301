#include "cluster/node/progress_keeper.h"

#include <spdlog/spdlog.h>

#include "base/threads.h"
#include "cluster/node/room.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Duration = Deadline::duration;

constexpr Duration kRound = 1s;
constexpr unsigned kMostPlacings = 4;
// A write that fails drops all that the vault had not synced. Each save writes some of that again, but not whole
// chunks.
constexpr unsigned kMissesOfLostBlob = 2;

// Each save is a write to etcd. So they are frequent only while a run is young, or somebody is waiting for its text.
Duration PauseAfterSave(Duration age, Duration took, bool is_wanted) {
  const Duration least =
      is_wanted ? std::clamp<Duration>(age / 200, 100ms, 1s) : std::clamp<Duration>(age / 20, 1s, 10s);
  return std::clamp<Duration>(took * (is_wanted ? 1 : 10), least, is_wanted ? 1s : 10s);
}

LogGeneration GenerationOfLog(const RunEntry& entry) { return entry.log ? entry.log->generation : LogGeneration(); }

}  // namespace

ProgressKeeper::ProgressKeeper(const Catalog& catalog, RunPacks& packs, EntryHooks entry, TakeSnapshot take_snapshot)
    : catalog_(catalog),
      packs_(packs),
      entry_(std::move(entry)),
      take_snapshot_(std::move(take_snapshot)),
      start_(After(0s)) {}

Result<SavedProgress> ProgressKeeper::Load(const ProgressPlace& place, BlobSource& source) {
  SavedProgress saved = TRY(SavedProgress::Load(source, place.file));
  NoteMayBeNamed(saved.Files());
  NoteMayBeNamed({&place.file, 1});
  TRY(saved.VisitPacks(source, [&](const PackContents& contents, std::span<const Member> holders) {
    packs_.Add(contents, holders);
    return Result<>();
  }));
  for (const PackContents& contents : packs_.List(writer_.pack_count()).first) AddPack(contents);
  const std::vector<schedule::Finished> quick_answers = TRY(saved.ReadQuickAnswers(source));
  const schedule::Indexes short_of_copies = packs_.ChildrenShortOfCopies();
  const MutexLock lock(mutex_);
  saved_children_ = writer_.WholeChildren(quick_answers) - short_of_copies;
  return saved;
}

void ProgressKeeper::NoteMayBeNamed(std::span<const FileRef> files) const {
  std::set<FileRef> all(files.begin(), files.end());
  all.insert(entry_.sent->files.begin(), entry_.sent->files.end());
  entry_.sent->files.assign(all.begin(), all.end());
}

// Its user is charged for what the run's record will keep, and that has a pack only for a file which no earlier one
// has. Text is charged as it is published.
void ProgressKeeper::AddPack(const PackContents& contents) {
  writer_.Add(contents);
  const std::size_t known = packed_files_.size();
  for (const FileRef& file : contents.files) packed_files_.insert(std::hash<Hash>()(file.root));
  if (packed_files_.size() > known) charged_pack_bytes_ += contents.pack.file.size;
}

void ProgressKeeper::SetLastSaved(RunRecord published) {
  const MutexLock lock(mutex_);
  last_saved_ = std::move(published);
}

RunRecord ProgressKeeper::last_saved() const {
  const MutexLock lock(mutex_);
  return last_saved_;
}

void ProgressKeeper::Tick(Count published) {
  published_ = published;
  if (!Passed(start_ + kRound) || (published == 0 && packs_.version() == 0)) return;
  const MutexLock lock(mutex_);
  Start();
}

bool ProgressKeeper::MayShow(Count count) {
  const MutexLock lock(mutex_);
  if (count <= shown_) return true;
  wanted_ = std::max(wanted_, count);
  Start();
  wakeup_.Ring();
  return false;
}

schedule::Indexes ProgressKeeper::saved_children() const {
  const MutexLock lock(mutex_);
  return saved_children_;
}

void ProgressKeeper::SaveSoon(Deadline give_up) {
  constexpr Duration kPollInterval = 10ms;
  for (const std::uint64_t asked = ++saves_asked_; saves_granted_ < asked && !Passed(give_up);
       Sleep(kPollInterval, {})) {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    Start();
    wakeup_.Ring();
  }
}

void ProgressKeeper::Close() {
  std::jthread thread;
  const MutexLock lock(mutex_);
  is_closed_ = true;
  thread.swap(thread_);
}

void ProgressKeeper::Reopen() {
  const MutexLock lock(mutex_);
  is_closed_ = false;
}

void ProgressKeeper::Start() {
  if (!is_closed_ && !thread_.joinable()) thread_ = StartThread(std::bind_front(&ProgressKeeper::Run, this));
}

void ProgressKeeper::Run(const std::stop_token& stop) {
  std::future<bool> mending;
  Deadline ended;
  Duration took{};
  unsigned misses = 0;
  for (Duration pause{}; wakeup_.Sleep(pause, stop);) {
    // On a thread of its own, since text must not wait while gigabytes are copied.
    const bool is_mending = mending.valid() && mending.wait_for(0s) != std::future_status::ready;
    if (!is_mending && packs_.NeedsMending()) {
      mending = StartAsync([&] { return packs_.Mend(entry_.read(), /*is_patient=*/true, stop); });
    }
    const std::uint64_t asked = saves_asked_;
    mutex_.lock();
    const bool is_wanted = wanted_ > shown_ || asked > saves_granted_;
    mutex_.unlock();
    const Deadline now = After(0s);
    const Deadline due = ended + PauseAfterSave(now - start_, took, is_wanted || HoldsUpDrain() || HasMoved());
    pause = now < due ? std::min(due - now, kRound) : kRound;
    if (now < due || !(is_wanted || IsOutOfDate())) continue;
    has_changed_ = false;
    const Result<> saved = Save(stop);
    const bool is_full = !saved && catalog_.vault.FreeBytes() < kLeastUsefulBytes;
    misses = !saved && !is_full && saved.error().kind == ErrorKind::kNotFound ? misses + 1 : 0;
    if (saved) {
      saves_granted_ = asked;
    } else {
      has_changed_ = true;  // It is tried again.
      if (!stop.stop_requested() && is_full) entry_.leave_full_disk();
      if (!stop.stop_requested() && misses >= kMissesOfLostBlob) entry_.start_again();
    }
    ended = After(0s);
    took = ended - now;
    if (entry_.on_stored && !stop.stop_requested()) entry_.on_stored(stored_bytes_);
    pause = {};
  }
}

// Or would, if the entry were up to date.
bool ProgressKeeper::HoldsUpDrain() const {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  if (view->inactive.empty()) return false;
  const auto is_leaving = [&](NodeId node) { return view->inactive.contains(node); };
  const ProgressPlace place = entry_.read().progress.value_or(ProgressPlace());
  return std::ranges::any_of(place.holders, is_leaving) || std::ranges::any_of(place.pack_holders, is_leaving) ||
         std::ranges::any_of(packs_.NeededNodes(), is_leaving);
}

// Whether the copies that the entry names are not those that there are, or should be. It then counts as short of some.
bool ProgressKeeper::HasMoved() {
  const std::optional<ProgressPlace> place = entry_.read().progress;
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const auto is_gone = [&](const Member& holder) { return !view->IsLive(holder); };
  const auto has_gone = [&](const std::vector<Member>& set) { return std::ranges::any_of(set, is_gone); };
  return place && !lacks_holders_ && std::ranges::any_of(place->copies, has_gone);
}

bool ProgressKeeper::IsOutOfDate() {
  if (const auto place = entry_.read().progress; place && place->pack_holders != packs_.NeededNodes()) return true;
  if (published_ != saved_count_ || is_behind()) return true;
  if (GenerationOfLog(entry_.read()) != saved_log_) return true;
  const std::vector<Member> wanted = packs_.PlaceRecord({});
  return !std::ranges::is_permutation(wanted, placed_on_);
}

Result<> ProgressKeeper::Save(const std::stop_token& stop) {
  // In this order, so that the snapshot says what the packs rest on too.
  const std::uint64_t packs_version = packs_.version();
  const std::vector<NodeId> pack_holders = packs_.NeededNodes();
  const std::vector<std::vector<Member>> pack_copies = packs_.CopySets();
  auto [fresh, holders] = packs_.List(writer_.pack_count());
  const schedule::Indexes short_of_copies = packs_.ChildrenShortOfCopies();
  auto tails = std::make_unique<Hold>(catalog_.vault);
  Snapshot snapshot = TRY(take_snapshot_(*tails));

  const std::vector<Member> placed_on = packs_.PlaceRecord({});
  for (const PackContents& contents : fresh) AddPack(contents);
  const std::vector<FileRef> files =
      TRY(writer_.Write(snapshot.published, snapshot.quick_answers, std::move(holders), *tails, snapshot.cpu_shares));
  stored_bytes_ = charged_pack_bytes_;
  // Or a reader could have the run aborted for its owner's quota.
  std::set<FileRef> shown;
  for (const ShownPiece& piece : snapshot.published.shown) shown.insert(piece.bytes);
  for (const FileRef& file : files) stored_bytes_ += shown.contains(file) ? 0 : file.size;
  RunEntry proposed = entry_.read();
  proposed.progress = {.file = files.back(),
                       .log_appends = snapshot.log_appends,
                       .pack_holders = pack_holders,
                       .serial = {proposed.epoch, ++entry_.sent->count},
                       .bytes = stored_bytes_};
  ProgressPlace place = *proposed.progress;
  const std::vector<Member> kept = Copy(proposed, files, stop);
  place.holders = NodesOf(kept);
  place.copies = pack_copies;
  place.copies.push_back(kept);
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
  const bool is_short = place.holders.size() < catalog_.peers.view()->copies();
  if (is_short && !TRY(catalog_.vault.Lacking(files)).empty()) {
    return Fail(ErrorKind::kNotFound, "the lead's vault lacks some of the run's progress");
  }
  if (!lacks_holders_.exchange(is_short) && is_short) {
    spdlog::warn("run {}: too few nodes take its progress, so it shows nothing more for now", ToString(proposed.id));
  }
  if (is_short) return Fail(ErrorKind::kUnavailable, "too few nodes have taken the run's progress");
  const RunEntry known = entry_.read();
  const ProgressPlace before = known.progress.value_or(ProgressPlace());
  place.tasks = std::max<std::uint64_t>(before.tasks, writer_.task_count());
  place.advanced_in = place.tasks > before.tasks ? known.epoch : before.advanced_in;
  TRY(entry_.write([&](RunEntry& entry) {
    entry.progress = place;
    NoteMayBeNamed(files);  // A write that seems to fail may yet be applied.
    entry.shown_appends = std::max(entry.shown_appends, snapshot.log_appends);  // For a lead before 0.7.0.
  }));
  entry_.sent->files = files;
  if (std::exchange(saved_tasks_, writer_.task_count()) != writer_.task_count()) {
    spdlog::info("run {}: its progress is saved, with {} tasks in packs", ToString(known.id), saved_tasks_);
  }
  saved_count_ = snapshot.count;
  saved_packs_version_ = packs_version;
  saved_log_ = GenerationOfLog(proposed);
  placed_on_ = placed_on;
  saved_tails_ = std::move(tails);
  const MutexLock lock(mutex_);
  saved_children_ += writer_.WholeChildren(snapshot.quick_answers) - short_of_copies;
  shown_ = snapshot.count;
  last_saved_ = std::move(snapshot.published.record);
  return {};
}

// The holders keep `entry` too, so that they can say where all this is if etcd forgets.
std::vector<Member> ProgressKeeper::Copy(RunEntry entry, const std::vector<FileRef>& files,
                                         const std::stop_token& stop) {
  Errand errand(catalog_.peers, stop);
  std::vector<Member> kept;
  Failures failures;
  for (unsigned placings = 0; placings < kMostPlacings; ++placings) {
    const std::vector<Member> holders = packs_.PlaceRecord(failures);
    std::vector<NodeId> nodes = NodesOf(holders);
    std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(kept, node, &Member::node) > 0; });
    if (nodes.empty() || kept.size() >= kCopies) break;
    entry.progress->holders = nodes;
    for (const Member& holder : kept) entry.progress->holders.push_back(holder.node);
    const KeepPacks request{entry, files, holders, {catalog_.peers.self()}, /*is_progress=*/true, entry_.sent->files};
    const auto replies = errand.AskAll(nodes, request);
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (replies[i] && replies[i]->empty()) {
        kept.push_back(*std::ranges::find(holders, nodes[i], &Member::node));
      } else {
        failures[nodes[i]] = replies[i] ? Error() : replies[i].error();
      }
    }
  }
  return kept;
}

}  // namespace tine
