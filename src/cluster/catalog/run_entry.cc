#include "cluster/catalog/run_entry.h"

#include <functional>
#include <ranges>
#include <set>

#include "base/format_versions.h"
#include "cluster/catalog/results_index.h"

namespace tine {
namespace {

template <class T>
Result<T> DecodeVersioned(ByteView bytes, std::string_view what) {
  if (bytes.empty() || bytes[0] != kCatalogFormat) {
    return Fail(ErrorKind::kBadInput, "{} has an unknown format; use the version of Tine that wrote it", what);
  }
  return Decode<T>(bytes.subspan(1), what, /*element_bytes=*/4 * bytes.size() + (32 << 20));
}

std::vector<NodeId> ReplicasOf(std::span<const Part> parts, const std::function<bool(const Part&)>& is_wanted) {
  std::set<NodeId> nodes;
  for (const Part& part : parts) {
    if (!is_wanted(part)) continue;
    for (const Member& holder : part.holders | std::views::take(kCopies)) nodes.insert(holder.node);
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace

PartRole RoleOf(PackGroup group) {
  if (group == PackGroup::kWithRecord) return PartRole::kResults;
  return static_cast<PartRole>(std::to_underlying(PartRole::kFirstPacks) + std::to_underlying(group) - 1);
}

PlacementKey KeyOf(RunId run, PartRole role) {
  const unsigned number =
      (std::to_underlying(role) - std::to_underlying(PartRole::kFirstPacks)) % kPackGroupsOfEachKind;
  if (role < PartRole::kFirstPacks || number == 0) return KeyOf(run);
  return KeyOf(FileRef{1, HashValues("group of packs", run, number)});
}

Result<SavedResults> SavedResults::Load(BlobSource& source, const FileRef& file) {
  return DecodeVersioned<SavedResults>(TRY(FileReader(source, file).ReadAll()), "a run's record");
}

Result<FileRef> SavedResults::Save(BlobSink& sink) const { return WriteFile(sink, EncodeResults(*this)); }

Result<Part> Part::OfResults(const FileRef& file, BlobSource& source) {
  return OfResults(file, TRY(ListFiles({.file = file, .role = PartRole::kResults}, source)));
}

Part Part::OfResults(const FileRef& file, std::span<const FileRef> listed) {
  Part part{.file = file, .role = PartRole::kResults};
  for (const FileRef& named : listed) part.named_bytes += named == file ? 0 : named.size;
  return part;
}

const Part* RunEntry::FindPart(PartRole role) const {
  const auto found = std::ranges::find(parts, role, &Part::role);
  return found == parts.end() ? nullptr : &*found;
}

bool RunEntry::HasResultsOf(const RunEntry& other) const {
  const auto file = [](const Part* results) { return results == nullptr ? FileRef() : results->file; };
  return file(results()) == file(other.results());
}

bool RunEntry::acknowledged() const {
  return stage == RunStage::kSettled && IsAnswer(status) && !has_lost_part &&
         std::ranges::all_of(parts, [](const Part& part) { return part.holders.size() >= kCopies; });
}

std::vector<NodeId> RunEntry::Holders() const {
  std::vector<Part> sorted = parts;
  std::ranges::sort(sorted, std::greater(),
                    [](const Part& part) { return std::tuple(part.is_results(), part.bytes(), part.file.root); });
  std::vector<NodeId> nodes;
  std::set<NodeId> seen;
  for (const Part& part : sorted) {
    for (const Member& holder : part.holders) {
      if (seen.insert(holder.node).second) nodes.push_back(holder.node);
    }
  }
  return nodes;
}

std::vector<NodeId> RunEntry::Keepers() const {
  std::vector<NodeId> nodes = Holders();
  if (trail && std::ranges::count(nodes, trail->node) == 0) nodes.push_back(trail->node);
  return nodes;
}

std::vector<NodeId> RunEntry::OutputReplicas() const {
  std::vector<NodeId> nodes = ReplicasOf(parts, &Part::is_results);
  for (const NodeId node : ReplicasOf(parts, &Part::is_packs)) {
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> RunEntry::InputReplicas() const { return ReplicasOf(parts, std::not_fn(&Part::is_output)); }

RunSummary RunEntry::Summary() const {
  RunSummary run = RunSummary::Of(id, spec, stage == RunStage::kRecorded ? RunStatus::kRunning : status, acknowledged(),
                                  stage == RunStage::kSettled ? gist : Gist());
  run.diagnoses = diagnoses;
  return run;
}

bool RunEntry::IsOwnerKnown() const {
  const bool is_import = epoch == Epoch{} && start_time.count() != 0;
  return !is_import || level < kLevelOfEvidence || assigned_in != 0;
}

std::optional<Ownership> RunEntry::OwnerOfCopies() const {
  if (owner_of_copies || results() == nullptr || !IsOwnerKnown()) return owner_of_copies;
  return Ownership::Of(spec);
}

Hash RunEntry::Fingerprint() const {
  if (results() == nullptr) return purged_fingerprint;
  const Part* job = FindPart(PartRole::kJob);
  return HashBytes(Encode(spec.job, job == nullptr ? FileRef() : job->file, status, gist.wall_time));
}

RunEntry RunEntry::Tombstone() const {
  return {.id = id,
          .version = version,
          .stage = RunStage::kRemoved,
          .lead = lead,
          .restore_time = restore_time,
          .copy_of = copy_of,
          .owner_of_copies = OwnerOfCopies(),
          .purged_fingerprint = Fingerprint()};
}

void RunEntry::LearnOfOwner(const RunEntry& other) {
  // The administrator's import may have given it back, too.
  if (std::tie(other.assigned_in, other.restore_time) <= std::tie(assigned_in, restore_time) ||
      stage == RunStage::kRemoved)
    return;
  std::tie(assigned_in, spec.user, spec.groups) = std::tie(other.assigned_in, other.spec.user, other.spec.groups);
}

void RunEntry::LearnOfRestore(const RunEntry& other) {
  if (other.restore_time <= restore_time) return;
  restore_time = other.restore_time;
  binned = other.binned;
}

bool RunEntry::LearnOfProgress(const RunEntry& other) {
  // A lead that has none may have deleted an earlier one's, which rested on logged values that were lost.
  const auto age = [](const RunEntry& one) {
    return one.progress ? one.progress->serial : std::pair<Epoch, std::uint64_t>(one.epoch, 0);
  };
  const bool has_later_progress = (other.progress || other.epoch > epoch) && age(other) > age(*this);
  if (has_later_progress) std::tie(progress, start_time) = std::tie(other.progress, other.start_time);
  return LearnOfLog(other) || has_later_progress;
}

bool RunEntry::LearnOfLog(const RunEntry& other) {
  const bool is_later = other.log && (!log || log->generation < other.log->generation);
  if (is_later) log = other.log;
  return is_later;
}

void RunEntry::ForgetProofs() {
  for (Part& part : parts) {
    for (Member& holder : part.holders) holder.incarnation = kUnproven;
  }
}

void RunEntry::ExpireFiles() {
  const bool had_any = std::erase_if(parts, std::mem_fn(&Part::is_of_passed_tasks)) > 0;
  if (had_any && std::ranges::all_of(parts, &Part::is_proved)) has_lost_part = false;
  files_expired = true;
}

void RunEntry::MarkSettled(std::chrono::milliseconds now) {
  stage = RunStage::kSettled;
  end_time = now;
  log.reset();
  first_replicas.clear();
  verification.reset();
  progress.reset();
}

void RunEntry::EndWithoutResults(RunStatus final_status, std::string why, ErrorCode code) {
  stage = RunStage::kSettled;
  status = final_status;
  reason = std::move(why);
  reason_code = code;
  gist = RunRecord{.status = status, .reason = reason}.gist();
  log.reset();
  first_replicas.clear();
  verification.reset();
  progress.reset();
}

StoredEntry StoredEntry::Checked(RunEntry entry, etcd::Revision revision) {
  const Hash checksum = HashWithAddedFields("stored entry", entry, revision);
  return {std::move(entry), revision, checksum};
}

bool StoredEntry::IsDamaged() const {
  return !checksum.empty() && checksum != HashWithAddedFields("stored entry", entry, revision);
}

Bytes EncodeEntry(const RunEntry& entry) { return Encode(kCatalogFormat, entry); }
Result<RunEntry> DecodeEntry(ByteView bytes) { return DecodeVersioned<RunEntry>(bytes, "a run's entry"); }

RunEntry WithoutLeftParts(RunEntry entry, std::span<const std::uint32_t> left_parts) {
  for (const std::uint32_t part : left_parts) {
    if (part < entry.parts.size()) entry.parts[part].holders.clear();
  }
  return entry;
}

Result<std::vector<FileRef>> ListFiles(const Part& part, BlobSource& source) {
  if (part.is_list()) {
    auto files = TRY(Decode<std::vector<FileRef>>(TRY(FileReader(source, part.file).ReadAll()), "a list of files"));
    files.push_back(part.file);
    return files;
  }
  if (!part.is_results()) return std::vector{part.file};
  SavedResults results = TRY(LoadResultsOutline(source, part.file));
  std::erase_if(results.record.packs, [](const Pack& pack) { return pack.group != PackGroup::kWithRecord; });
  std::vector<FileRef> files = Manifest{.record = std::move(results.record), .input_log = results.input_log}.Files();
  files.push_back(part.file);
  return files;
}

}  // namespace tine
