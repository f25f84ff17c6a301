#include "cluster/catalog/holdings.h"

#include "base/memory/budget.h"
#include "runs/vault/index.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxHeardRuns = 1 << 14;  // One that is forgotten has its files read again.
// One thread cannot keep a fast disk busy with a run's packs.
constexpr std::size_t kFilesPerProvingThread = 12;
constexpr std::size_t kMostProvingThreads = 4;
constexpr std::uint64_t kMostSmallRecordBytes = 256 << 10;
// A file is overdue after this long, and a second more for each so many bytes or files.
constexpr auto kUploadTime = 10min;
constexpr auto kUploadTimeWithoutRoom = 30s;
constexpr std::uint64_t kSlowestBytesPerSecond = 1 << 20;
constexpr std::uint64_t kSlowestFilesPerSecond = 2;

std::pair<std::uint64_t, Hash> OrderOf(const FileRef& file) { return {file.size, file.root}; }

// Anybody may offer any file. These take a sixteenth of --memory; one that is left out may have to be sent again.
std::size_t MaxExpectedFiles() { return BufferBytes(8 << 20) / 8; }

void SortAndDeduplicate(std::vector<FileRef>& files) {
  std::ranges::sort(files, {}, OrderOf);
  files.erase(std::unique(files.begin(), files.end()), files.end());
}

// A node's copy of an entry names it in some life only for parts that it has proved in that life.
bool HasSameProof(const RunEntry& held, const Part& part, NodeId self) {
  const auto own = std::ranges::find(part.holders, self, &Member::node);
  if (own == part.holders.end() || own->incarnation == kUnproven) return false;
  const auto is_proof = [&](const Member& holder) { return holder.node == self && holder.incarnation != kUnproven; };
  return std::ranges::any_of(held.parts, [&](const Part& before) {
    return before.file == part.file && before.role == part.role && std::ranges::any_of(before.holders, is_proof) &&
           std::ranges::is_permutation(NodesOf(before.holders), NodesOf(part.holders));
  });
}

Manifest ManifestOf(const RunEntry& entry, std::vector<FileRef> pins) {
  return {.id = entry.id, .share = Share{std::move(pins), EncodeEntry(entry)}};
}

}  // namespace

Result<std::vector<FileRef>> Holdings::Lacking(const std::vector<FileRef>& files, const Proofs::Freshness& freshness,
                                               const std::set<FileRef>& proved) {
  if (const Result<> sound = vault_.Check(); !sound) return Refusal(sound.error());
  const Result<std::vector<FileRef>> absent = vault_.Lacking(files);
  if (!absent) return Refusal(absent.error());
  std::vector<Result<bool>> are_whole(files.size(), false);
  std::vector<std::size_t> unproved;
  auto next_absent = absent->begin();
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (next_absent != absent->end() && *next_absent == files[i]) {
      ++next_absent;
    } else if (are_whole[i] = proved.contains(files[i]); !*are_whole[i]) {
      unproved.push_back(i);
    }
  }
  ForEachInParallel(unproved.size(), std::min(unproved.size() / kFilesPerProvingThread + 1, kMostProvingThreads),
                    [&](std::size_t i) { are_whole[unproved[i]] = proofs_.Prove(files[unproved[i]], freshness); });
  std::vector<FileRef> lacking;
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (!are_whole[i]) return Refusal(are_whole[i].error());
    if (!*are_whole[i]) lacking.push_back(files[i]);
  }
  return lacking;
}

Holdings::Time Holdings::FirstHeardOf(RunId run) {
  const std::lock_guard lock(mutex_);
  if (first_heard_.size() >= kMaxHeardRuns) first_heard_.clear();
  return first_heard_.try_emplace(run, std::chrono::steady_clock::now()).first->second;
}

Result<> Holdings::Put(const std::vector<Bytes>& blobs) {
  for (const Bytes& blob : blobs) {
    if (blob.size() > kChunkBytes) return Fail(ErrorKind::kBadInput, "a file's chunk is too large");
    if (const Result<Hash> put = vault_.Put(blob); !put) return Refusal(put.error());
  }
  return {};
}

Result<std::vector<FileRef>> Holdings::FilesOf(const Part& part) {
  if (!part.is_results() || part.file.size <= kMostSmallRecordBytes) return ListFiles(part, vault_);
  const MutexLock lock(large_record_mutex_);
  if (part.file != last_large_record_) {
    files_of_last_large_record_ = TRY(ListFiles(part, vault_));
    files_of_last_large_record_.shrink_to_fit();
    last_large_record_ = part.file;
  }
  return files_of_last_large_record_;
}

Result<std::vector<FileRef>> Holdings::ShareOf(const RunEntry& entry) {
  std::vector<FileRef> files;
  for (const Part& part : entry.parts) {
    if (std::ranges::count(part.holders, self_, &Member::node) == 0) continue;
    Result<std::vector<FileRef>> listed = FilesOf(part);
    if (const Result<> sound = vault_.state(); !sound) return Refusal(sound.error());
    if (!listed && listed.error().kind == ErrorKind::kNotFound) listed = std::vector{part.file};
    std::ranges::copy(TRY(std::move(listed)), std::back_inserter(files));
  }
  SortAndDeduplicate(files);
  return files;
}

std::vector<FileRef> Holdings::WithTrail(std::vector<FileRef> files, const RunEntry& entry) {
  if (!entry.trail || entry.trail->node != self_) return files;
  std::ranges::copy_if(entry.trail->files.Files(), std::back_inserter(files),
                       [&](const FileRef& file) { return vault_.HasFile(file).value_or(false); });
  SortAndDeduplicate(files);
  return files;
}

std::vector<Result<Holdings::Stock>> Holdings::TakeStock(std::span<const RunEntry> entries,
                                                         const Proofs::Freshness& freshness,
                                                         const std::set<FileRef>& proved) {
  std::vector<Result<Stock>> stocks;
  std::vector<FileRef> files;
  for (const RunEntry& entry : entries) {
    const Result<std::vector<FileRef>> share = ShareOf(entry);
    stocks.push_back(share ? Result<Stock>(Stock{entry, *share}) : std::unexpected(share.error()));
    if (share) std::ranges::copy(*share, std::back_inserter(files));
  }
  SortAndDeduplicate(files);
  const Result<std::vector<FileRef>> lacking = Lacking(files, freshness, proved);
  if (!lacking) return {entries.size(), std::unexpected(lacking.error())};
  for (Result<Stock>& stock : stocks) {
    if (!stock) continue;
    std::ranges::copy_if(stock->files, std::back_inserter(stock->lacking), [&](const FileRef& file) {
      return std::ranges::binary_search(*lacking, OrderOf(file), {}, OrderOf);
    });
    if (!stock->lacking.empty()) continue;
    // The record may have arrived between the two steps above, and it names more files.
    const Result<std::vector<FileRef>> share = ShareOf(stock->entry);
    if (!share) stock = std::unexpected(share.error());
    if (share && *share != stock->files) stock = TakeStock({&stock->entry, 1}, freshness).front();
  }
  return stocks;
}

std::set<FileRef> Holdings::StillProved(const RunEntry& entry) {
  const Result<Held> held = Find(entry.id);
  if (!held || held->entry.era() != entry.era()) return {};
  RunEntry unchanged = entry;
  RunEntry changed = entry;
  for (std::size_t i = 0; i < entry.parts.size(); ++i) {
    (HasSameProof(held->entry, entry.parts[i], self_) ? changed : unchanged).parts[i].holders.clear();
  }
  std::set<FileRef> proved;
  for (const FileRef& file : ShareOf(unchanged).value_or(std::vector<FileRef>())) proved.insert(file);
  for (const FileRef& file : ShareOf(changed).value_or(std::vector<FileRef>())) proved.erase(file);
  return proved;
}

std::vector<std::unique_lock<std::mutex>> Holdings::LockRuns(std::span<const RunId> runs) {
  std::set<std::mutex*> mutexes;  // Everyone takes them in this order.
  for (const RunId run : runs) mutexes.insert(&RunMutex(run));
  std::vector<std::unique_lock<std::mutex>> locks;
  for (std::mutex* mutex : mutexes) locks.emplace_back(*mutex);
  return locks;
}

Result<> Holdings::Pin(std::span<const Stock> stocks, const std::function<Result<>()>& may_pin) {
  std::vector<RunId> runs;
  for (const Stock& stock : stocks) runs.push_back(stock.entry.id);
  const auto locks = LockRuns(runs);
  if (may_pin) TRY(may_pin());
  std::vector<Manifest> manifests;
  std::vector<FileRef> pins;
  std::vector<FileRef> proved;
  for (const Stock& stock : stocks) {
    manifests.push_back(TRY(WithHeld(stock)));
    std::ranges::copy(manifests.back().share->files, std::back_inserter(pins));
    std::ranges::copy(stock.files, std::back_inserter(proved));
  }
  SortAndDeduplicate(proved);
  std::erase_if(pins,
                [&](const FileRef& file) { return std::ranges::binary_search(proved, OrderOf(file), {}, OrderOf); });
  return Save(manifests, Durability::kSynced, /*may_be_damaged=*/pins);
}

void Holdings::AwaitPins() {
  for (std::mutex& mutex : run_mutexes_) const std::lock_guard lock(mutex);
}

Result<Manifest> Holdings::WithHeld(const Stock& stock) {
  std::vector<FileRef> files = WithTrail(stock.files, stock.entry);
  const Result<Held> held = Find(stock.entry.id);
  if (!held && held.error().kind == ErrorKind::kUnavailable) return std::unexpected(held.error());
  if (!held) return ManifestOf(stock.entry, std::move(files));
  if (Contradicts(stock.entry, held->entry)) {
    return Fail(ErrorKind::kCancelled, "{} already keeps another answer of the run", ToString(self_));
  }
  // Nobody counts on a trail, or can mend it.
  const std::vector<FileRef> trail = held->entry.trail ? held->entry.trail->files.Files() : std::vector<FileRef>();
  std::ranges::copy_if(held->pins, std::back_inserter(files), [&](const FileRef& file) {
    return std::ranges::count(trail, file) == 0 || vault_.HasFile(file).value_or(true);
  });
  SortAndDeduplicate(files);
  RunEntry entry = Supersedes(stock.entry, held->entry) ? stock.entry : held->entry;
  entry.LearnOfOwner(held->entry);
  entry.LearnOfRestore(held->entry);
  if (entry.HasResultsOf(held->entry)) LearnDiagnoses(held->entry.diagnoses, entry.diagnoses);
  if (entry.stage == RunStage::kOpen && entry.era() == held->entry.era()) entry.LearnOfLog(held->entry);
  // A repair may come before this node has put its runs back.
  if (held->entry.era() < entry.era() && HasMissedRemoval(entry, held->entry)) entry.binned = held->entry.binned;
  if (held->entry.files_expired && entry.HasResultsOf(held->entry)) entry.ExpireFiles();
  return ManifestOf(entry, std::move(files));
}

Result<std::vector<FileRef>> Holdings::Keep(const RunEntry& entry, const std::function<Result<>()>& may_pin,
                                            std::span<const std::uint32_t> left_parts) {
  const Proofs::Freshness to_acknowledge{.begun_since = FirstHeardOf(entry.id)};
  const bool is_settled = entry.stage == RunStage::kSettled;
  const RunEntry asked = WithoutLeftParts(entry, left_parts);
  Stock stock = TRY(
      std::move(TakeStock({&asked, 1}, is_settled ? to_acknowledge : Proofs::Freshness{.is_recent = false}).front()));
  if (!stock.lacking.empty()) return stock.lacking;
  // They keep their holders; but HasSameProof must not take them for proved here.
  stock.entry = entry;
  for (const std::uint32_t part : left_parts) {
    if (part >= entry.parts.size()) continue;
    for (Member& holder : stock.entry.parts[part].holders) {
      if (holder.node == self_) holder.incarnation = kUnproven;
    }
  }
  if (entry.stage == RunStage::kOpen) {
    for (const FileRef& file : stock.files) proofs_.Prepare(file, to_acknowledge);
  }
  TRY(Pin({&stock, 1}, may_pin));
  return {};
}

Result<std::vector<FileRef>> Holdings::LackingForRun(RunId run, const std::vector<FileRef>& files) {
  return Lacking(files, {.begun_since = FirstHeardOf(run), .is_recent = false});
}

Result<> Holdings::KeepWhileOpen(const RunEntry& entry, const std::vector<FileRef>& files,
                                 const std::vector<FileRef>* last_progress) {
  if (entry.stage != RunStage::kOpen) return Fail(ErrorKind::kCancelled, "the run has ended");
  const std::lock_guard lock(RunMutex(entry.id));
  Result<Manifest> manifest = vault_.LoadManifest(entry.id);
  if (!manifest && manifest.error().kind == ErrorKind::kUnavailable) return std::unexpected(manifest.error());
  if (!manifest || !manifest->share) manifest = ManifestOf(entry, {});
  Share& share = *manifest->share;
  RunEntry held = TRY(DecodeEntry(share.entry));
  if (held.stage >= RunStage::kSettled || held.epoch > entry.epoch) {
    return Fail(ErrorKind::kCancelled, "the run has ended, or has another lead");
  }
  // What is held may be a proposal, which only a later lead outdates.
  if (entry.epoch > held.epoch && Supersedes(entry, held)) {
    share.entry = EncodeEntry(entry);
  } else if (last_progress != nullptr ? held.LearnOfProgress(entry) : held.LearnOfLog(entry)) {
    share.entry = EncodeEntry(held);
  }

  // Any other kind of pinning empties `share.progress`, so no Proposal is counting on what is let go here.
  std::set<FileRef> pins(share.files.begin(), share.files.end());
  std::set<FileRef> progress;
  for (const FileRef& file : share.progress) {
    const bool stays = last_progress == nullptr || std::ranges::count(*last_progress, file) > 0;
    stays ? void(progress.insert(file)) : void(pins.erase(file));
  }
  for (const FileRef& file : files) {
    if (pins.insert(file).second && last_progress != nullptr) progress.insert(file);
    if (last_progress == nullptr) progress.erase(file);
  }
  share.files.assign(pins.begin(), pins.end());
  share.progress.assign(progress.begin(), progress.end());
  for (const FileRef& file : files) pins.erase(file);
  return Save({&*manifest, 1}, Durability::kSynced, /*may_be_damaged=*/std::vector(pins.begin(), pins.end()));
}

Result<Verdict> Holdings::Review(const StoredEntry& current) {
  const RunId run = current.entry.id;
  const std::lock_guard lock(RunMutex(run));
  const Held held = TRY(Find(run));
  const Verdict verdict = Judge(self_, held.entry, current);
  const bool lets_go = verdict == Verdict::kTrim || verdict == Verdict::kRelease;
  const bool may_offer = lets_go || (verdict == Verdict::kLeave && current.entry.has_lost_part);
  if (RunEntry offered = current.entry; may_offer && OfferCopies(self_, held.pins, offered)) return Verdict::kOffer;
  if (!lets_go) return verdict;
  if (verdict == Verdict::kRelease) {
    TRY(vault_.RemoveManifest(run, Durability::kUnsynced));
    return verdict;
  }
  const std::vector<FileRef> files = TRY(ShareOf(current.entry));
  const std::vector<FileRef> pins = WithTrail(files, current.entry);
  if (pins == held.pins && EncodeEntry(held.entry) == EncodeEntry(current.entry)) return Verdict::kLeave;
  // While part of the share is missing, it may not all be known. It is read only if something is to be let go.
  const std::vector<FileRef> lacking =
      TRY(pins == held.pins ? vault_.Lacking(files) : Lacking(files, {.is_recent = false}, StillProved(current.entry)));
  if (!lacking.empty() || TRY(ShareOf(current.entry)) != files) return Verdict::kLeave;
  const Manifest manifest = ManifestOf(current.entry, pins);
  TRY(pins.size() < held.pins.size() ? vault_.ShrinkManifest(manifest) : Save({&manifest, 1}, Durability::kUnsynced));
  return pins == held.pins ? Verdict::kLeave : Verdict::kTrim;
}

Result<> Holdings::NoteRemoval(const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  const std::lock_guard lock(RunMutex(entry.id));
  const Result<Held> held = Find(entry.id);
  if (!held) return held.error().kind == ErrorKind::kNotFound ? Result<>() : std::unexpected(held.error());
  if (held->entry.stage != RunStage::kSettled) return {};
  // Only where a review would take etcd's word too.
  const bool is_news = !current.IsDamaged() && entry.binned && entry.era() == held->entry.era() &&
                       Judge(self_, held->entry, current) == Verdict::kTrim;
  if (!is_news && !held->entry.binned) return Fail(ErrorKind::kUnavailable, "the run has changed meanwhile");
  // A review may have been first, but does not sync.
  return Save(std::array{ManifestOf(is_news ? entry : held->entry, held->pins)}, Durability::kSynced,
              /*may_be_damaged=*/held->pins);
}

Result<> Holdings::NoteOwners(const std::map<RunId, Ownership>& owners,
                              const std::map<RunId, std::uint64_t>& assigned_in) {
  std::vector<RunId> runs;
  for (const auto& [run, owner] : owners) runs.push_back(run);
  const auto locks = LockRuns(runs);
  std::vector<Manifest> manifests;
  std::vector<FileRef> pins;
  for (const auto& [run, owner] : owners) {
    Result<Held> found = Find(run);
    if (!found && found.error().kind == ErrorKind::kNotFound) continue;
    Held held = TRY(std::move(found));
    owner.ApplyTo(held.entry.spec);
    if (assigned_in.contains(run)) held.entry.assigned_in = assigned_in.at(run);
    pins.insert(pins.end(), held.pins.begin(), held.pins.end());
    manifests.push_back(ManifestOf(held.entry, std::move(held.pins)));
  }
  SortAndDeduplicate(pins);
  return Save(manifests, Durability::kSynced, /*may_be_damaged=*/pins);
}

Result<> Holdings::Abandon(RunId run) {
  const std::lock_guard lock(RunMutex(run));
  if (TRY(Find(run)).entry.stage != RunStage::kOpen) return {};
  return vault_.RemoveManifest(run);
}

Result<> Holdings::Save(std::span<const Manifest> manifests, Durability durability,
                        std::span<const FileRef> may_be_damaged) {
  if (const Result<> saved = vault_.SaveManifests(manifests, may_be_damaged, durability); !saved) {
    if (saved.error().kind == ErrorKind::kNotFound) return Fail(ErrorKind::kUnavailable, "{}", saved.error().message);
    return Refusal(saved.error());
  }
  const std::lock_guard lock(mutex_);
  for (const Manifest& manifest : manifests) {
    for (const FileRef& file : manifest.share->files) expected_.erase(file);
  }
  return {};
}

Result<Holdings::Held> Holdings::Find(RunId run) {
  Manifest manifest = TRY(vault_.LoadManifest(run));
  if (!manifest.share) return Fail(ErrorKind::kBadInput, "the manifest is not a cluster's");
  return Held{TRY(DecodeEntry(manifest.share->entry)), std::move(manifest.share->files)};
}

Result<std::vector<RunId>> Holdings::List() {
  std::vector<RunId> runs;
  for (const RunSummary& summary : TRY(vault_.ListManifests())) runs.push_back(summary.id);
  return runs;
}

void Holdings::Expect(const std::vector<FileRef>& files, Time now) {
  std::uint64_t bytes = 0;
  for (const FileRef& file : files) bytes += file.size;
  const std::chrono::seconds transfer(
      std::min<std::uint64_t>(bytes / kSlowestBytesPerSecond + files.size() / kSlowestFilesPerSecond, 24h / 1s));
  const std::lock_guard lock(mutex_);
  for (const FileRef& file : files) {
    if (expected_.size() >= MaxExpectedFiles() && !expected_.contains(file)) continue;
    expected_.try_emplace(file, now).first->second.until = now + kUploadTime + transfer;
  }
}

void Holdings::ExpectRepair(const std::vector<FileRef>& files, Time now) {
  Expect(files, now);
  const std::lock_guard lock(mutex_);
  for (const FileRef& file : files) {
    const auto found = expected_.find(file);
    if (found != expected_.end())
      found->second.since = std::max(found->second.since, now - (found->second.until - now));
  }
}

std::uint64_t Holdings::RoomFor(std::uint64_t wanted_bytes, Time now) {
  const std::uint64_t free_bytes = vault_.FreeBytes();
  if (free_bytes >= wanted_bytes) return free_bytes;
  const std::lock_guard lock(mutex_);
  std::erase_if(expected_, [&](const auto& file) { return file.second.since < now - kUploadTimeWithoutRoom; });
  return free_bytes;
}

Result<> Holdings::Collect(Time now) {
  std::unique_lock lock(mutex_);
  std::erase_if(expected_, [&](const auto& file) { return file.second.until < now; });
  const std::map<FileRef, Expected> all = expected_;
  lock.unlock();
  Time busy_since = now;
  const std::uint64_t before_asking_ms = MillisecondsSince1970(kGrace);  // However long that takes.
  for (const auto& [file, expected] : all) {
    busy_since = std::min(busy_since, expected.since);
    std::ignore = vault_.HasFile(file);  // Which counts as using it.
  }
  return vault_.Collect(kGrace, std::chrono::ceil<std::chrono::seconds>(now - busy_since) + kGrace, before_asking_ms);
}

std::unexpected<Error> Holdings::Refusal(const Error& error) {
  // That is like being down, and may end at any moment.
  if (!vault_.state())
    return Fail(ErrorKind::kUnavailable, "{}'s vault has failed: {}", ToString(self_), error.message);
  // What has been half uploaded will never be whole, and may be what fills the disk.
  const std::lock_guard lock(mutex_);
  expected_.clear();
  return Fail(ErrorKind::kAbort, "{} cannot save: {}", ToString(self_), error.message);
}

}  // namespace tine
