// What nodes ask of each other, and clients of nodes. Each request names the type of its Reply.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "cluster/catalog/digest_messages.h"
#include "cluster/catalog/index_messages.h"
#include "cluster/catalog/log_replica.h"
#include "cluster/catalog/log_stream.h"
#include "cluster/catalog/node_load.h"
#include "cluster/catalog/ownership.h"
#include "cluster/catalog/pack_ledger.h"
#include "cluster/catalog/run_entry.h"
#include "cluster/catalog/test_messages.h"
#include "cluster/catalog/transient_messages.h"
#include "cluster/catalog/weight_table.h"
#include "cluster/config/config.h"
#include "cluster/etcd/survivor.h"
#include "compute/schedule/ticket.h"

namespace tine {

struct Done {
  TINE_FIELDS()
};

// The user for whom a request is passed on. Only a request that has one may be in a Relay. The relaying node sets it,
// and leaves it empty for the administrator. See node/relay_guard.h.
using Asker = std::optional<User>;
template <class Request>
concept Relayable = std::same_as<decltype(Request::asker), Asker>;

// Answered without waiting for anything.
struct Ping {
  using Reply = Done;
  TINE_FIELDS()
};

struct ShowLoad {
  using Reply = NodeLoad;
  TINE_FIELDS()
};

// What it would go by, in deciding whether a run's time has come.
struct ReadClock {
  struct Reply {
    std::chrono::milliseconds now{};  // Since 1970.
    Retention retention;
    TINE_FIELDS(now, retention)
  };
  TINE_FIELDS()
};

// The cluster's configuration, if it has applied one of a later generation.
struct ShowConfig {
  using Reply = std::optional<ClusterConfig>;
  std::uint64_t generation = 0;
  TINE_FIELDS(generation)
};

// What it can say, as of now, to whether etcd has forgotten a run. See node/witness.h.
struct Vouch {
  enum class Standing : std::uint8_t {
    kUnsure,
    kCompared,  // It misses no run in etcd.
    kProved,
    kLast = kProved,
  };
  struct Reply {
    Standing standing = Standing::kUnsure;
    std::uint64_t generation = 0;  // Of its configuration.
    std::vector<NodeId> unheard;   // For whom it waits itself.
    TINE_FIELDS(standing, generation, unheard)
  };
  NodeId asker{};
  std::string nonce;       // The asker has put it into etcd. A node that does not find it there speaks of another etcd.
  bool has_proof = false;  // So a node that has none should ask now.
  TINE_FIELDS(asker, nonce, has_proof)
};

// ---- To a node's vault. An error of kind kAbort means that its disk refused.

// How many bytes the whole disk has, free or not.
struct MeasureDisk {
  using Reply = std::uint64_t;
  TINE_FIELDS()
};

// How many of those it may still write. See Holdings::RoomFor.
struct MeasureRoom {
  using Reply = std::uint64_t;
  std::uint64_t wanted_bytes = 0;
  TINE_FIELDS(wanted_bytes)
};

// Which of these files does it lack? It frees nothing of them until they are pinned, or long overdue.
struct OfferFiles {
  using Reply = std::vector<FileRef>;
  std::vector<FileRef> files;
  Asker asker;
  RunId run{};  // The asker may have taken some of them from this run.
  TINE_FIELDS(files)
  TINE_ADDED_FIELDS(asker, run)
};

// Which of these blobs does it lack?
struct OfferBlobs {
  using Reply = std::vector<Hash>;
  std::vector<Hash> hashes;
  Asker asker;
  TINE_FIELDS(hashes)
  TINE_ADDED_FIELDS(asker)
};

// Answered with false if it is too busy to take them now.
struct PutBlobs {
  using Reply = bool;
  std::vector<Bytes> blobs;
  Asker asker;
  TINE_FIELDS(blobs)
  TINE_ADDED_FIELDS(asker)
};

// Answered with those that it has.
struct GetBlobs {
  static constexpr std::size_t kMaxBlobs = 64;
  using Reply = std::vector<Bytes>;
  std::vector<Hash> hashes;
  bool only_if_healthy = false;  // For the node that relays it: the client has other holders to try.
  std::optional<NodeId> holder;  // To which the request is to be passed on, if it is not the node that is asked.
  Asker asker;
  RunId run{};  // Whose blobs they are, if there is an asker.
  TINE_FIELDS(hashes, only_if_healthy, holder)
  TINE_ADDED_FIELDS(asker, run)
  bool Valid() const { return hashes.size() <= kMaxBlobs; }
};

// Of which of these parts does the user have every byte, as far as it knows? Answered with their places. See
// KnownBlobs.
struct ListPossessed {
  using Reply = std::vector<std::uint32_t>;
  User user;
  std::vector<Part> parts;
  TINE_FIELDS(user, parts)
};

// See Holdings::NoteOwners.
struct NoteOwners {
  using Reply = Done;
  std::map<RunId, Ownership> owners;
  std::map<RunId, std::uint64_t> assigned_in;  // See RunEntry.
  TINE_FIELDS(owners)
  TINE_ADDED_FIELDS(assigned_in)
};

// Prove, sync and pin its share of the run. Answered with the files that it lacks; if there are any, it has not.
// kCancelled if it keeps another answer of the run, and then no other node may be asked in its place.
struct KeepRun {
  using Reply = std::vector<FileRef>;
  RunEntry entry;
  // The incarnations that will be credited with a copy. Any other process of one of those nodes refuses.
  std::vector<Member> credited;
  std::vector<std::uint32_t> left_parts;  // It need not prove these. A node before 0.7.0 does all the same.
  TINE_FIELDS(entry, credited)
  TINE_ADDED_FIELDS(left_parts)
};

// Prove, sync and pin files of an open run that its entry does not name. It first fetches from `sources` what it lacks.
// Answered with those that it still lacks, and all the sources too. It has pinned the others.
struct KeepPacks {
  using Reply = std::vector<FileRef>;
  RunEntry entry;
  std::vector<FileRef> files;
  std::vector<Member> credited;  // As in KeepRun.
  std::vector<NodeId> sources;
  // They are no packs, but the run's progress. It lets go of all earlier progress but `last_progress`.
  bool is_progress = false;
  std::vector<FileRef> last_progress;
  TINE_FIELDS(entry, files, credited, sources, is_progress, last_progress)
};

// As KeepRun, for many runs and with one sync; but it first fetches what it lacks.
struct MendRuns {
  // It lacks so much that another node had better take its place.
  struct Declined {
    TINE_FIELDS()
  };
  // It could not fetch one of the entry's parts. kNotFound means that every source and holder says that it lacks a
  // file.
  struct Unobtainable {
    std::uint32_t part = 0;
    Error error;
    TINE_FIELDS(part, error)
  };
  using Outcome = std::variant<Done, Declined, Unobtainable, Error>;
  using Reply = std::vector<Outcome>;
  struct Run {
    RunEntry entry;
    std::vector<NodeId> sources;  // Where to look, besides the entry's holders.
    bool may_decline = false;
    std::vector<std::uint32_t> left_parts;  // It need not prove these. If it is listed for one, it keeps what it can.
    std::vector<Member> credited;           // As in KeepRun.
    TINE_FIELDS(entry, sources, may_decline, left_parts, credited)
  };
  std::vector<Run> runs;
  TINE_FIELDS(runs)
};

// The entry that it keeps, if that is settled.
struct RecallRun {
  using Reply = RunEntry;
  RunId run{};
  bool or_tombstone = false;  // If it has one, and no copy that outranks it. A node before 0.6.0 ignores this.
  // A node before 0.7.0 ignores these two.
  bool or_unsettled = false;
  bool only_if_current = false;  // kUnavailable if it has kept the run since before it started, and not yet asked etcd.
  TINE_FIELDS(run)
  TINE_ADDED_FIELDS(or_tombstone, or_unsettled, only_if_current)
};

// See Holdings::NoteRemoval.
struct NoteRemoval {
  using Reply = Done;
  StoredEntry stored;
  TINE_FIELDS(stored)
};

// See Tombstones::SaveIfLater.
struct SaveTombstone {
  using Reply = Done;
  RunEntry entry;
  TINE_FIELDS(entry)
  bool Valid() const { return entry.stage == RunStage::kRemoved; }
};

// See Settings::Exchange.
struct SaveSettings {
  using Reply = Done;
  TINE_FIELDS()
};

// A hint that it may have something of this run to let go of.
struct ReviewRun {
  using Reply = Done;
  RunId run{};
  TINE_FIELDS(run)
};

// To a steward: a hint that one of its runs needs repair, although no node has come or gone.
struct RepairSoon {
  using Reply = Done;
  std::optional<std::uint32_t>
      stand_in_for;  // To a deputy, from the steward of that shard, which is still indexing it.
  TINE_FIELDS()
  TINE_ADDED_FIELDS(stand_in_for)
};

// ---- To a replica of an input log. See LogReplica.

struct ExtendLog {
  using Reply = Done;
  LogName name;
  std::uint64_t offset = 0;
  Bytes bytes;
  std::vector<Member> replicas;  // Only these incarnations may begin a copy.
  TINE_FIELDS(name, offset, bytes, replicas)
};

struct SealLog {
  using Reply = SealedPage;
  LogName name;
  std::uint64_t offset = 0;
  std::optional<NodeId> replica;  // If given, the receiver passes this on to it, for a sender that cannot reach it.
  TINE_FIELDS(name, offset, replica)
};

// From the only lead that writes it, which has given it up and never asked etcd to name it.
struct DropLog {
  using Reply = Done;
  LogName name;
  TINE_FIELDS(name)
};

// ---- To a node that might lead a run.

// How many runs it has to lead, queued or running, for each of its slots. A slow node says more.
struct CountLeads {
  using Reply = double;
  TINE_FIELDS()
};

// A hint that the run's lead does not answer. See Succession.
struct DoubtLead {
  using Reply = Done;
  RunId run{};
  Epoch epoch{};
  NodeId lead{};
  bool cannot_write = false;  // The lead says so itself: it answers, but its writes do not reach etcd.
  TINE_FIELDS(run, epoch, lead, cannot_write)
};

// ---- To a run's lead. Any other node answers kNotFound. Where a Reply is optional, nothing means "ask again".

// News of a run that the node is to lead, or was.
struct TellLead {
  using Reply = Done;
  StoredEntry stored;
  TINE_FIELDS(stored)
};

struct ChainPage {
  std::vector<LogEntry> entries;
  bool last = true;
  TINE_FIELDS(entries, last)
};

struct ReadChain {
  using Reply = std::optional<ChainPage>;
  RunId run{};
  TaskId task;
  std::uint64_t first = 0;
  TINE_FIELDS(run, task, first)
};

struct AppendChain {
  using Reply = std::optional<Done>;
  RunId run{};
  LogAppend append;
  TINE_FIELDS(run, append)
};

// Read stdin or a live file from the client that attends the run.
struct SampleWorld {
  using Reply = std::optional<LogValue>;
  RunId run{};
  LogRequest request;
  TINE_FIELDS(run, request)
};

// Where should a worker put a pack of about this size, before compression?
struct PlacePack {
  struct Reply {
    RunEntry entry;
    PackGroup group{};
    std::vector<Member> holders;
    bool is_last_chance = false;  // The run's results are about to be freed, so the pack may take almost any room.
    std::optional<std::uint64_t> run_bytes;  // Of the run's packs so far.
    TINE_FIELDS(entry, group, holders)
    TINE_ADDED_FIELDS(is_last_chance, run_bytes)
  };
  RunId run{};
  std::uint64_t bytes = 0;
  bool passed = false;             // All of its tasks did.
  std::optional<PackGroup> group;  // Of the last answer, if these nodes have failed since.
  Failures failures;
  TINE_FIELDS(run, bytes, passed, group, failures)
};

// Those holders have pinned it.
struct NotePack {
  using Reply = Done;
  RunId run{};
  PackContents contents;
  std::vector<Member> holders;
  TINE_FIELDS(run, contents, holders)
};

// From the lead, to a worker: see PackSaver::Flush.
struct FlushPacks {
  using Reply = bool;
  RunId run{};
  std::optional<std::chrono::nanoseconds> age;  // Then it only asks: see PackSaver::HasDealtWith.
  TINE_FIELDS(run)
  TINE_ADDED_FIELDS(age)
};

// Likewise: see Engine::PrepareForAbort.
struct PrepareAbort {
  using Reply = LastReport;
  RunId run{};
  bool is_first = false;
  TINE_FIELDS(run, is_first)
};

// What a running run has to show. Its files are in the lead's vault.
struct ShowRun {
  using Reply = RunRecord;
  RunId run{};
  Asker asker;
  TINE_FIELDS(run)
  TINE_ADDED_FIELDS(asker)
};

struct ObserveRun {
  using Reply = Activity;
  RunId run{};
  Asker asker;
  TINE_FIELDS(run)
  TINE_ADDED_FIELDS(asker)
};

// How many questions a lead had been asked when it sent some news. The client reads a file only after that.
struct QuestionCount {
  std::uint64_t lead = 0;  // Differs between a run's leads.
  std::uint64_t count = 0;
  TINE_FIELDS(lead, count)
  bool operator==(const QuestionCount&) const = default;
};

struct RunNews {
  std::optional<RunEntry> settled;
  Progress progress;
  Bytes stdout_text;  // From the offsets that were asked for.
  Bytes stderr_text;
  std::vector<LogRequest> questions;  // For the client that attends.
  std::optional<QuestionCount> asked;
  // The order of writing: so many bytes of stdout, then of stderr, and so on. What is left of each comes after those.
  std::vector<std::uint64_t> turns;
  bool has_missed_text = false;  // The lead no longer has at hand what comes next. ShowRun does.
  TINE_FIELDS(settled, progress, stdout_text, stderr_text, questions)
  TINE_ADDED_FIELDS(asked, turns, has_missed_text)
};

// Answered at once when the run is settled or has a new question, and within a fraction of a second if it has other
// news.
struct WatchRun {
  // If there is none. Hundreds of clients may be waiting for runs that are only queued.
  static constexpr std::chrono::milliseconds kHold{1000};
  using Reply = RunNews;
  using Answer = std::pair<LogRequest, std::variant<LogValue, Error>>;

  RunId run{};
  std::uint64_t stdout_offset = 0;
  std::uint64_t stderr_offset = 0;
  std::optional<std::string> attendant;  // If the client attends: its user, which the relaying node vouches for.
  std::vector<Answer> answers;
  std::vector<LogRequest> pondering;  // Questions that it has been asked, and cannot answer yet.
  Asker asker;
  std::optional<QuestionCount> asked;  // From the news that `answers` reply to. A client before 0.6.0 sends none.
  TINE_FIELDS(run, stdout_offset, stderr_offset, attendant, answers, pondering)
  TINE_ADDED_FIELDS(asker, asked)
};

using PeerRequest =
    std::variant<Ping, OfferFiles, OfferBlobs, PutBlobs, GetBlobs, KeepRun, RecallRun, ReviewRun, ExtendLog, SealLog,
                 TellLead, ReadChain, AppendChain, SampleWorld, ShowRun, WatchRun, MendRuns, CountLeads, DoubtLead,
                 ShowLoad, ObserveRun, RepairSoon, ReadClock, ShowConfig, Vouch, NoteRemoval, MeasureDisk, DropLog,
                 MeasureRoom, SaveTombstone, SaveSettings, CheckCopies, SearchShard, KeepPacks, PlacePack, NotePack,
                 FlushPacks, ShowTest, ListPossessed, NoteOwners, PrepareAbort, CollectDigests, DigestRun, AskOfTest,
                 LookAtTests>;

// ---- From a client, to any node. Each is the administrator's alone, unless node/access.h lists it.

// Passes a request on. Answered with each node's encoded reply.
struct Relay {
  static constexpr std::size_t kMaxNodes = 16;
  using Reply = std::vector<Bytes>;
  std::vector<NodeId> nodes;
  PeerRequest request;
  TINE_FIELDS(nodes, request)
  bool Valid() const { return nodes.size() <= kMaxNodes; }
};

// Where should this file go?
struct PlaceFile {
  using Reply = std::vector<Member>;
  FileRef file;
  Failures failures;
  bool begins_new_run = false;  // Then a quota that would refuse the run refuses this, before anything is uploaded.
  TINE_FIELDS(file, failures)
  TINE_ADDED_FIELDS(begins_new_run)
};

// The present era, from etcd.
struct ReadEra {
  using Reply = etcd::Era;
  TINE_FIELDS()
};

// How an imported run ended.
struct RunEnding {
  RunStatus status;
  Part results;
  Gist gist;
  std::chrono::nanoseconds task_cpu_time{};
  std::vector<RunId> original_id;  // The export's, and the next. A client before 0.7.0 gives all that it has tried.
  TINE_FIELDS(status, results, gist)
  TINE_ADDED_FIELDS(task_cpu_time, original_id)
  bool Valid() const { return IsFinished(status) && results.is_results(); }
};

// kNotFound if no node has one of its files any more: nothing pins an upload. Put them again.
struct SubmitRun {
  using Reply = RunEntry;

  RunId run{};
  RunSpec spec;
  std::vector<Part> stored;           // Where the client has put its files.
  std::optional<RunEnding> imported;  // The run has been made elsewhere, and is only to be kept.
  // From ReadEra, before the first try. If etcd has gone back since, it may have forgotten that one was accepted.
  etcd::Era era{};
  TINE_FIELDS(run, spec, stored, imported, era)
};

// From etcd or, failing that, from a node that is likely to keep the run, and has it as settled.
struct FindRun {
  using Reply = RunEntry;
  RunId run{};
  bool was_accepted = false;  // The client knows that this cluster once had it. Then only a removal makes it kNotFound.
  TINE_FIELDS(run, was_accepted)
};

// As FindRun, but every node is asked, since a holder may have any rank. So that a large cluster is not flooded
// whenever etcd is away, a client asks this only once, when it would otherwise give up.
struct SearchForRun {
  using Reply = RunEntry;
  FindRun find;
  TINE_FIELDS(find)
};

// It fails if they are more than one ListRunsFrom gives.
struct ListRuns {
  using Reply = std::vector<RunSummary>;
  TINE_FIELDS()
};

// As many runs as the node can hold at once, from an id on.
struct ListRunsFrom {
  struct Reply {
    std::vector<RunSummary> runs;
    std::optional<RunId> next;   // From which to ask again, if there are more.
    std::uint64_t left_out = 0;  // By `only`, which may also be ignored.
    TINE_FIELDS(runs, next)
    TINE_ADDED_FIELDS(left_out)
  };
  RunId first{};
  RunQuery::Recent only;
  bool is_follow_up = false;  // It may miss the last two seconds' changes, and so need not read etcd.
  TINE_FIELDS(first)
  TINE_ADDED_FIELDS(only, is_follow_up)
  bool operator==(const ListRunsFrom&) const = default;
};

// A run as the client found it. A node that is paused may serve a request long after the client has had it served by
// another. So a request about the bin is refused if the run has come out of there since.
struct SeenRun {
  RunId id{};
  std::chrono::milliseconds restore_time{};
  TINE_FIELDS(id, restore_time)
  auto operator<=>(const SeenRun&) const = default;

  static SeenRun Of(const RunEntry& entry) { return {entry.id, entry.restore_time}; }
  bool IsOutdatedBy(const RunEntry& entry) const { return entry.restore_time > restore_time; }
};

// Cancels a run; and, with `remove`, puts it in the bin.
struct StopRun {
  using Reply = Done;
  SeenRun run;
  bool remove = false;
  TINE_FIELDS(run, remove)
};

// Has the holders of a run that is in the bin save that, since without etcd each goes by its own copy. Answered with
// those that have not.
struct SpreadRemoval {
  using Reply = std::vector<NodeId>;
  RunId run{};
  TINE_FIELDS(run)
};

// These four are only for the administrator. This one fails if the runs are more than one ListBinFrom gives.
struct ListBin {
  struct Item {
    RunSummary run;
    Binning binned;
    std::optional<std::chrono::milliseconds> purge_time;
    std::uint64_t bytes = 0;  // Of one copy. Other runs may share its files.
    std::chrono::milliseconds restore_time{};
    TINE_FIELDS(run, binned, purge_time, bytes, restore_time)
  };
  using Reply = std::vector<Item>;
  TINE_FIELDS()
};

// As ListRunsFrom.
struct ListBinFrom {
  struct Reply {
    ListBin::Reply items;
    std::optional<RunId> next;
    TINE_FIELDS(items, next)
  };
  RunId first{};
  TINE_FIELDS(first)
};

// It is no error if the run is already out of the bin.
struct RestoreRun {
  using Reply = Done;
  SeenRun run;
  TINE_FIELDS(run)
};

// Deletes those of the runs that are in the bin. Answered with those that are now gone.
struct PurgeRuns {
  static constexpr std::size_t kMaxRuns = 128;
  using Reply = std::vector<RunId>;
  std::vector<SeenRun> runs;
  TINE_FIELDS(runs)
  bool Valid() const { return runs.size() <= kMaxRuns; }
};

// When the weights were last changed.
struct ReadWeightsRevision {
  using Reply = etcd::Revision;
  TINE_FIELDS()
};

// Sets users' weights, which only the administrator may. Answered with all those that are not 1.
struct WeighUsers {
  using Reply = Weights;
  Weights changes;
  etcd::Revision seen = 0;  // From ReadWeightsRevision, before the first try.
  TINE_FIELDS(changes, seen)
};

// See Settings::SetRetention, which is only for the administrator. Answered with Settings::ReadRetention.
struct NoteRetention {
  using Reply = Retention;
  RetentionChange asked;
  TINE_FIELDS(asked)
};

// Asks every live node for its load. Answered with every node of the cluster, but those that were drained and
// have gone.
struct SurveyNodes {
  using Reply = std::vector<SurveyedNode>;
  TINE_FIELDS()
};

struct ReadConfig {
  using Reply = ClusterConfig;
  TINE_FIELDS()
};

// Only for the administrator: to put back what etcd has forgotten, or for a forced change. See ConfigTable::Write.
struct WriteConfig {
  using Reply = Done;
  ClusterConfig config;
  TINE_FIELDS(config)
};

// Likewise, for any other change. kUnavailable until the census is complete, since etcd may have forgotten one.
struct ChangeConfig {
  using Reply = Done;
  ClusterConfig config;
  TINE_FIELDS(config)
};

// The nodes for which the census waits.
struct ListUnheard {
  struct Reply {
    std::vector<NodeId> all;
    std::vector<NodeId> down;
    TINE_FIELDS(all, down)
  };
  TINE_FIELDS()
};

// Only for the administrator, and to a node that runs a member of etcd: see etcd::Member::Recover. With a site's etcd,
// to any node: see Witness::Overrule.
struct RecoverEtcd {
  using Reply = NodeId;
  bool needs_log = false;  // The member was chosen while it had one.
  TINE_FIELDS(needs_log)
};

// Only for the administrator, and to a node that runs a member of etcd. It fails if that could not start etcd over.
struct ShowCandidate {
  using Reply = etcd::Candidate;
  TINE_FIELDS()
};

// What still depends on these nodes.
struct CountDuties {
  struct Reply {
    std::uint64_t runs_led = 0;
    std::uint64_t runs_held = 0;
    TINE_FIELDS(runs_led, runs_held)
  };
  std::vector<NodeId> nodes;
  TINE_FIELDS(nodes)
};

// How many runs are short of copies. Those on `absent` nodes do not count, even if their leases have not run out.
struct CountShortRuns {
  using Reply = std::uint64_t;
  std::vector<NodeId> absent;
  TINE_FIELDS(absent)
};

// Gives settled runs to new owners, in etcd and on their holders' disks.
struct AssignRuns {
  static constexpr std::size_t kMaxRuns = 128;
  struct Reply {
    std::vector<RunId> assigned;
    std::vector<NodeId> unaware;  // Holders that go by the old owners, until they next reach etcd.
    TINE_FIELDS(assigned, unaware)
  };
  std::map<RunId, Ownership> owners;
  TINE_FIELDS(owners)
  bool Valid() const { return owners.size() <= kMaxRuns; }
};

// For a settled run. Anybody who may read it may ask.
struct SaveDiagnosis {
  using Reply = Done;
  RunId run{};
  Diagnosis diagnosis;
  TINE_FIELDS(run, diagnosis)
};

// Of every user, for the administrator and the members of this group; and otherwise the user's own.
struct ShowUsage {
  static constexpr const char* kGroup = "metrics";
  struct Row {
    std::uint64_t runs = 0;
    std::chrono::milliseconds cpu_time{};
    std::uint64_t bytes = 0;
    std::optional<std::uint64_t> quota_bytes;
    TINE_FIELDS(runs, cpu_time, bytes, quota_bytes)
  };
  using Reply = std::map<std::string, Row>;
  TINE_FIELDS()
};

using UserRequest = std::variant<Relay, PlaceFile, SubmitRun, FindRun, ListRuns, StopRun, WeighUsers, SurveyNodes,
                                 ReadConfig, WriteConfig, RecoverEtcd, CountShortRuns, CountDuties, ListBin, RestoreRun,
                                 PurgeRuns, ShowCandidate, ReadEra, ReadWeightsRevision, ListRunsFrom, ListBinFrom,
                                 SearchForRun, SpreadRemoval, NoteRetention, ChangeConfig, ListUnheard, AssignRuns,
                                 ShowUsage, ReportTransient, FindHolders, ListTransients, SaveDiagnosis, ReadDigests>;

}  // namespace tine
