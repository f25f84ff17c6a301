// What the cluster knows of a run: its value in etcd, of which each node that holds part of the run keeps a copy.
// docs/formats/catalog.md describes how it is stored.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "base/level.h"
#include "cluster/catalog/ownership.h"
#include "cluster/catalog/placement.h"
#include "cluster/catalog/verification.h"
#include "cluster/etcd/era_store.h"
#include "runs/run/manifest.h"

namespace tine {

// A run only ever moves down this list.
enum class RunStage : std::uint8_t {
  kOpen,      // Queued or running.
  kRecorded,  // Its result is on its holders' disks and chosen for good, but they have not all been told so.
  kSettled,   // They have. Only now may a client hear of the result.
  kRemoved,   // Purged. A tombstone, so that the run is never mistaken for one that etcd has lost.
  kLast = kRemoved,
};

// What a part's file holds.
enum class PartRole : std::uint8_t {
  kFile,        // The program, an input or a given log.
  kResults,     // A SavedResults. The part includes all that this names, but for the packs of other groups.
  kJob,         // A JobSpec that is too large for the entry.
  kFirstGroup,  // From here on: a list of inputs, which the part includes.
  kFirstPacks = kFirstGroup + 64,  // From here on: a list of packs, likewise. See RoleOf.
  kLast = kFirstPacks + std::to_underlying(PackGroup::kLast) - 1,
};

// Of the part that has the group's packs.
PartRole RoleOf(PackGroup group);
// For the results, the job or a group of packs. The first group of each kind goes with the results, so that a small run
// is on three nodes.
PlacementKey KeyOf(RunId run, PartRole role);

// Files that are kept together.
struct Part {
  FileRef file;
  PartRole role = PartRole::kFile;
  std::vector<Member> holders;
  std::uint64_t named_bytes = 0;  // Of its other files. It sizes batches, time limits and usage.
  TINE_FIELDS(file, role, holders, named_bytes)
  TINE_ADDED_FIELDS()
  bool operator==(const Part&) const = default;

  // With no holders yet. `file` holds a SavedResults.
  static Result<Part> OfResults(const FileRef& file, BlobSource& source);
  static Part OfResults(const FileRef& file, std::span<const FileRef> listed);  // By ListFiles.
  bool is_results() const { return role == PartRole::kResults; }
  bool is_group() const { return is_list() && !is_packs(); }  // Of inputs.
  bool is_packs() const { return role >= PartRole::kFirstPacks; }
  bool is_of_passed_tasks() const { return is_packs() && role < RoleOf(PackGroup::kFirstOther); }
  bool is_list() const { return role >= PartRole::kFirstGroup; }
  bool is_output() const { return is_results() || is_packs(); }
  bool names_files() const { return is_results() || is_list(); }
  std::uint64_t bytes() const { return file.size + named_bytes; }
  // A list takes a hash at least for each file that it names.
  std::uint64_t most_files() const { return 1 + (names_files() ? file.size / sizeof(Hash) : 0); }
  // False if some holder is only a place to look. No other node may then let go of its copy.
  bool is_proved() const { return std::ranges::count(holders, kUnproven, &Member::incarnation) == 0; }
};

struct SavedResults {
  RunRecord record;
  FileRef input_log;  // Empty if the run was given its log.
  TINE_FIELDS(record, input_log)
  TINE_ADDED_FIELDS()

  static Result<SavedResults> Load(BlobSource& source, const FileRef& file);
  Result<FileRef> Save(BlobSink& sink) const;
};

// Names one copying of an input log to a set of replicas. Only one lead ever writes it.
struct LogGeneration {
  Epoch epoch{};
  std::uint32_t number = 0;
  TINE_FIELDS(epoch, number)
  auto operator<=>(const LogGeneration&) const = default;
};

struct LogPlace {
  LogGeneration generation;
  std::vector<Member> replicas;
  TINE_FIELDS(generation, replicas)
  TINE_ADDED_FIELDS()
};

// What the lead of an open run last saved for its successor, and keeps in repair. See node/progress_keeper.h.
struct ProgressPlace {
  FileRef file;
  std::vector<NodeId> holders;
  std::uint64_t log_appends = 0;     // It rests on this many appends to the input log.
  bool is_of_second_pass = false;    // Only earlier releases set it. Unless it is, their second pass uses no pack.
  std::uint64_t tasks = 0;           // The most that its packs have had.
  Epoch advanced_in{};               // When that last rose.
  std::vector<NodeId> pack_holders;  // A drain waits until neither these nor `holders` include its nodes.
  // The epoch of the lead that sent it to its holders, and how many that had sent, whether or not etcd heard of them.
  std::pair<Epoch, std::uint64_t> serial;
  std::uint64_t bytes = 0;  // Of one copy of its files and packs, which count against its user's quota.
  // Each set of nodes that has this or some of its packs, in the lives in which they proved it. See IsShortOfCopies.
  std::vector<std::vector<Member>> copies;
  TINE_FIELDS(file, holders, log_appends, is_of_second_pass)
  TINE_ADDED_FIELDS(tasks, advanced_in, pack_holders, serial, bytes, copies)
  bool operator==(const ProgressPlace&) const = default;
};

// A trail stays on the lead that wrote it. It is never copied, repaired or waited for.
struct TrailPlace {
  Trail files;
  NodeId node{};
  TINE_FIELDS(files, node)
  TINE_ADDED_FIELDS()
};

// A run in the bin is hidden from users, and otherwise looked after like any other.
struct Binning {
  std::chrono::milliseconds time{};  // Since 1970.
  bool expired = false;              // Or else somebody removed it.
  bool is_timed = true;              // Or else too few clocks agreed on `time` for a purge to rest on it.
  TINE_FIELDS(time, expired, is_timed)
  TINE_ADDED_FIELDS()
};

struct RunEntry {
  RunId id{};
  std::uint64_t version = 0;  // Rises with each write, and outlives the loss of etcd. Its top half is era().
  RunStage stage = RunStage::kOpen;
  RunSpec spec;  // See LoadJob.
  std::vector<Part> parts;

  Member lead;  // Who is to bring it to kSettled.
  Epoch epoch{};
  std::uint32_t handovers = 0;  // How many leads gave it up while alive, and nodes crashed under it.
  bool cancelled = false;
  std::chrono::milliseconds start_time{};  // Since 1970, of the first claim, or of its import.
  std::chrono::milliseconds end_time{};    // Likewise, of its settling by a lead.
  std::optional<LogPlace> log;             // While it is open, once it has made a logged call.
  std::uint64_t shown_appends = 0;         // Text that a client has seen may rest on this many appends to that log.

  RunStatus status = RunStatus::kQueued;
  std::string reason;  // For a run that ended without results.
  Gist gist;
  std::optional<TrailPlace> trail;
  std::optional<RunId> excerpt;  // The latest that was submitted. It may since have been removed.
  std::optional<Binning> binned;
  // When it was last imported, or came out of the bin. Each such time is later than the last.
  std::chrono::milliseconds restore_time{};
  bool has_lost_part = false;  // Repair has heard from all who might have some part of its answer that they lack it.
  ErrorCode reason_code{};     // Of `reason`.
  // The cluster's, when the run was submitted. It keeps that, so that all attempts at a task encode alike.
  Level level = kFirstLevel;
  std::optional<Verification> verification;  // With --verify, from its first claim until it is settled.
  std::optional<ProgressPlace> progress;
  bool files_expired = false;                // See ExpireFiles.
  std::chrono::nanoseconds task_cpu_time{};  // As in its record.
  std::uint64_t assigned_in = 0;             // The version in which the administrator last assigned it.
  // While it is open: where its input log would go. A lead asks them before it believes that there is none.
  std::vector<NodeId> first_replicas;
  std::optional<RunId> copy_of;  // The id in the export, if an import had to give it another.
  // Whom the administrator last gave a copy of it, if that came after its own assignment. A tombstone has here
  // whatever OwnerOfCopies gave.
  std::optional<Ownership> owner_of_copies;
  Hash purged_fingerprint;  // Of a tombstone: what Fingerprint gave.
  std::vector<Diagnosis> diagnoses;
  TINE_FIELDS(id, version, stage, spec, parts, lead, epoch, handovers, cancelled, start_time, end_time, log, status,
              reason, gist, trail, excerpt, binned, restore_time, shown_appends, has_lost_part)
  TINE_ADDED_FIELDS(reason_code, level, verification, progress, files_expired, task_cpu_time, assigned_in,
                    first_replicas, copy_of, owner_of_copies, purged_fingerprint, diagnoses)

  // In which it was submitted, or last put back. A version of an earlier era may repeat one that etcd has forgotten, so
  // a holder puts the run back before it lets go of anything.
  etcd::Era era() const { return static_cast<etcd::Era>(version >> 32); }
  static std::uint64_t FirstVersionOf(etcd::Era era) { return std::uint64_t{std::to_underlying(era)} << 32 | 1; }

  // To a user, there is no such run.
  bool removed() const { return stage == RunStage::kRemoved || binned; }
  bool has_been_restored() const { return restore_time.count() != 0 && restore_time != start_time; }
  const Part* FindPart(PartRole role) const;
  const Part* results() const { return FindPart(PartRole::kResults); }
  // A client may have been shown some of its progress, so it must not end with less, unless it is removed.
  bool must_keep_progress() const { return progress && !binned; }
  // An answer, or what an aborted run had finished. Neither can be made again.
  bool has_settled_results() const { return stage == RunStage::kSettled && results() != nullptr; }
  // Also if neither has any.
  bool HasResultsOf(const RunEntry& other) const;
  bool acknowledged() const;
  // Each once: those of the results, then those of larger parts before those of smaller ones.
  std::vector<NodeId> Holders() const;
  // Those, and then the node that has the trail.
  std::vector<NodeId> Keepers() const;
  // What users are told: the nodes that have some of its outputs, with those of the results first. Any other holders
  // are only places to look.
  std::vector<NodeId> OutputReplicas() const;
  // Likewise of its program, its inputs and its job.
  std::vector<NodeId> InputReplicas() const;
  RunSummary Summary() const;

  // False if it is a user's only because they imported it. Earlier levels left no sign of that.
  bool IsOwnerKnown() const;
  // Of the copies that the administrator's imports make of it, if the cluster knows better than an export.
  std::optional<Ownership> OwnerOfCopies() const;
  // The same for a run and for its exports, whose records may differ: they pack expired files anew. Two runs of one job
  // are told apart by the nanoseconds that they took. Empty if it has no results, or was purged by a release before
  // 0.7.0.
  Hash Fingerprint() const;

  RunEntry Tombstone() const;
  // If `other` has come out of the bin since this copy last did, takes its word on the bin. The versions cannot tell:
  // whichever copy is put back into etcd first outranks all the others, however old it is.
  void LearnOfRestore(const RunEntry& other);
  // Takes what `other` knows better of where the open run's progress and input log are. True if that is anything.
  bool LearnOfProgress(const RunEntry& other);
  // Likewise of the log alone.
  bool LearnOfLog(const RunEntry& other);
  // No copy counts until repair has proved it again.
  void ForgetProofs();
  // Takes the owner of `other`, if that was assigned later.
  void LearnOfOwner(const RunEntry& other);
  // For a settled answer: lets go of the packs of the tasks that passed. Its record still has their files' hashes.
  void ExpireFiles();
  // For a recorded run. `now` is since 1970.
  void MarkSettled(std::chrono::milliseconds now);
  // Ends an open run with nothing to show, which needs no disk but etcd's.
  void EndWithoutResults(RunStatus final_status, std::string why, ErrorCode code = {});
};

// An entry as it was read from etcd or written there.
struct StoredEntry {
  RunEntry entry;
  etcd::Revision revision = 0;  // 0: it is not in etcd.
  // Made as it came from etcd or went there, and carried with it. Empty if somebody has put this one together.
  Hash checksum;
  TINE_FIELDS(entry, revision, checksum)

  static StoredEntry Checked(RunEntry entry, etcd::Revision revision);
  bool IsDamaged() const;
};

Bytes EncodeEntry(const RunEntry& entry);
Result<RunEntry> DecodeEntry(ByteView bytes);

// As if those parts had no holders. `left_parts` are places in its list.
RunEntry WithoutLeftParts(RunEntry entry, std::span<const std::uint32_t> left_parts);

// The files of a part. For the results or a list, this reads `part.file`.
Result<std::vector<FileRef>> ListFiles(const Part& part, BlobSource& source);

}  // namespace tine
