#include "cluster/node/recorder.h"

#include <spdlog/spdlog.h>

#include "base/threads.h"
#include "cluster/catalog/results_index.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/room.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A run with no answer is worth this many tries at saving what it has to show.
constexpr unsigned kTriesWithoutAnswer = 3;
// Each time, the files of the packs that were lost are fetched or made again.
constexpr unsigned kMostLossesOfPacks = 4;
constexpr std::uint64_t kMostBytesCheckedAtOnce = 1 << 20;

bool IsFull(const Vault& vault) { return vault.FreeBytes() < kLeastUsefulBytes; }

std::unexpected<Error> PackIsLost() {
  return Fail(ErrorKind::kNotFound, ErrorCode::kPackLost,
              "the nodes that had some of its tasks' files keep being lost");
}

// That the results have not changed in memory. Large ones are checked while they are being sent.
std::future<Result<>> StartChecking(const FileRef& results, Vault& vault) {
  const auto check = [results, &vault]() -> Result<> {
    const Result<SavedResults> read = LoadAndCheckResults(vault, results);
    if (read) return RecordBuilder::CheckIntact(read->record);
    if (read.error().kind != ErrorKind::kBadInput) return std::unexpected(read.error());
    return Fail(ErrorKind::kUnavailable, "its lead cannot read its record back: {}", read.error().message);
  };
  if (results.size > kMostBytesCheckedAtOnce) return StartAsync(check);
  std::promise<Result<>> checked;
  checked.set_value(check());
  return checked.get_future();
}

}  // namespace

Result<> Persist(RunId run, const std::stop_token& stop, unsigned tries, const std::function<Result<>()>& attempt) {
  for (std::chrono::milliseconds pause = 50ms;; pause = std::min<std::chrono::milliseconds>(2 * pause, 1s)) {
    const Result<> done = attempt();
    if (done || done.error().kind != ErrorKind::kUnavailable || --tries == 0) return done;
    if (pause < 1s) spdlog::warn("run {} waits: {}", ToString(run), done.error().message);
    if (!Sleep(pause, stop)) return Fail(ErrorKind::kCancelled, "stopped");
  }
}

unsigned TriesFor(RunStatus status) { return IsAnswer(status) ? UINT_MAX : kTriesWithoutAnswer; }

bool IsTroubleOnThisNode(const Error& error) {
  return error.kind == ErrorKind::kUnavailable || error.kind == ErrorKind::kNotFound;
}

Error NameFullDisk(Error error, const Vault& vault) {
  if (error.kind == ErrorKind::kNotFound && IsFull(vault)) error.message = "its lead's disk is full";
  return error;
}

// An answer that this node's disk refuses is left to another lead. The last lead waits for room instead.
// So does one whose answer may be in another's way; it lets go of that, and writes it again later.
Result<> Recorder::RecordAnswer(const TaskResult& root) {
  Vault& vault = catalog_.vault;
  for (WaitForRoom room(catalog_, /*may_hand_over=*/false, hooks_.say_wait);; room.Reset()) {
    const Result<> done = TryAnswer(root);
    if (done || has_ended_tasks_) return done;
    const bool is_in_the_way = done.error().code == ErrorCode::kInTheWay;
    const bool is_refused_here = IsTroubleOnThisNode(done.error()) && vault.state() && IsFull(vault);
    if (!is_in_the_way && (may_hand_over() || !is_refused_here)) return done;
    computation_.ReleaseResults();
    if (is_in_the_way) {
      TrialSink trial(vault);
      TRY(computation_.Rehearse(root, trial, stop_));
      TRY(room.StandBack(trial.disk_bytes(), stop_));
      room.Reset();
    }
    TRY(AwaitRoomHere(root, done.error(), room));
  }
}

Result<> Recorder::TryAnswer(const TaskResult& root) {
  for (unsigned losses = 1;; ++losses) {
    RunRecord record = TRY(computation_.SaveAnswer(root, stop_));
    if (hooks_.approve) TRY(hooks_.approve(record));
    const Result<> done = Record(record);
    if (!done && has_ended_tasks_ &&
        (done.error().code == ErrorCode::kPackLost || done.error().code == ErrorCode::kInTheWay)) {
      return Fail(ErrorKind::kUnavailable, ErrorCode::kMustStartAgain, "{}", done.error().message);
    }
    if (done || done.error().code != ErrorCode::kPackLost || losses == kMostLossesOfPacks) return done;
  }
}

// It is measured afresh just before a try, since what the last one wrote is freed meanwhile.
Result<> Recorder::AwaitRoomHere(const TaskResult& root, const Error& refusal, WaitForRoom& room) {
  Vault& vault = catalog_.vault;
  const Error named = NameFullDisk(refusal, vault);
  std::uint64_t room_bytes = 0;
  do {
    TRY(room.Pause(named, {}, stop_));
    if (catalog_.holdings.RoomFor(room_bytes, After(0s)) < room_bytes) {
      if (!room.DoEnoughDisksHave(room_bytes, stop_)) continue;
      if (may_hand_over()) return Fail(ErrorKind::kUnavailable, "its lead's disk has no room for its answer");
      hooks_.leave_full_disk();
      continue;
    }
    TrialSink trial(vault);
    TRY(computation_.Rehearse(root, trial, stop_));
    if (trial.disk_bytes() > vault.DiskBytes()) return std::unexpected(refusal);
    room_bytes = trial.room_bytes();
  } while (vault.FreeBytes() < room_bytes);
  return {};
}

Result<> Recorder::RecordAbort(const Error& why) {
  // The run is not ended yet, since its workers may still have what was in a pack that is lost.
  for (unsigned losses = 1;; ++losses) {
    salvage_ = TRY(computation_.SaveSalvage(why, catalog_.vault.FreeBytes(), stop_));
    if (stop_.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
    // Or they may be needed by the next lead, for what its stopped tests have left.
    if (salvage_->packs.empty() && !computation_.has_stopped_tests() && !IsFull(catalog_.vault)) {
      computation_.run().End();
    }
    const Result<> done = Record(*salvage_);
    if (done || done.error().code != ErrorCode::kPackLost || losses == kMostLossesOfPacks) return done;
  }
}

Result<> Recorder::RecordLessOfAbort(Error why, const Error& failure) {
  computation_.run().End();  // This frees what its tasks have spilled.
  if (salvage_ && Record(*salvage_)) return {};
  // What is in packs takes no more room.
  Result<RunRecord> saved = computation_.SaveSalvage(why, 0, stop_);
  const Result<> recorded = saved ? Record(*saved) : std::unexpected(saved.error());
  if (recorded || hooks_.entry().must_keep_progress()) return recorded;
  why.message += "; its tasks' files could not be kept: " + NameFullDisk(failure, catalog_.vault).message;
  RunRecord least = TRY(computation_.SoFar(StatusAfter(why), why.message));
  return Record(least);
}

Result<> Recorder::Record(RunRecord& record) {
  const RunId run = hooks_.entry().id;
  const RunStatus status = record.status;
  const FileRef saved = TRY(computation_.SaveResults(record, After(0s) - start_, stop_));
  if (IsAnswer(status)) record.files.clear();  // The check reads them back.
  std::future<Result<>> intact = StartChecking(saved, catalog_.vault);
  const std::vector<FileRef> files = TRY(catalog_.holdings.FilesOf({.file = saved, .role = PartRole::kResults}));
  Part results = Part::OfResults(saved, files);
  results.holders = computation_.packs().record_holders();
  Errand errand(catalog_.peers, stop_);
  const auto find_nodes_without_room = [&] {
    if (!IsAnswer(status)) return Failures();
    return FindNodesWithoutRoom(errand, *catalog_.peers.view(), KeyOf(run), results.holders, files, catalog_.vault);
  };
  std::optional<Failures> known_failures = find_nodes_without_room();
  results.holders = Place(*catalog_.peers.view(), KeyOf(run), results.holders, *known_failures);
  // Sent ahead, so that every holder syncs in the same round.
  if (known_failures->empty() || results.holders.size() >= catalog_.peers.view()->copies()) {
    known_failures->merge(TRY(PushFiles(errand, NodesOf(results.holders), files, catalog_.vault)));
  }
  TRY(intact.get());

  // Only the holders can use up its tries. While etcd is away, no other end could be written either.
  unsigned tries = TriesFor(status);
  const auto change = [&](RunEntry& entry) -> Result<> {
    entry.stage = RunStage::kRecorded;
    entry.status = status;
    entry.gist = record.gist();
    entry.task_cpu_time = record.stats.task_cpu_time;
    entry.parts.push_back(results);
    if (const Trail& trail = computation_.trail(); trail.size_bytes() > 0) entry.trail = {trail, catalog_.peers.self()};
    const bool is_retry = !known_failures;
    const Result<> secured =
        Secure(entry, record, is_retry ? find_nodes_without_room() : *std::exchange(known_failures, {}), is_retry);
    if (secured || secured.error().kind != ErrorKind::kUnavailable) return secured;
    if (entry.must_keep_progress() || --tries > 0) return secured;
    return Fail(ErrorKind::kAbort, "{}", secured.error().message);
  };
  const auto write = [&] {
    const Result<> written = hooks_.write(change);
    if (!written && IsAnswer(status)) computation_.ResumeProgress();
    return written;
  };
  std::optional<std::uint64_t> least_bytes;
  for (WaitForRoom room(catalog_, may_hand_over(), hooks_.say_wait);;) {
    const Result<> written = Persist(run, stop_, UINT_MAX, write);
    if (written) break;
    if (written.error().kind != ErrorKind::kAbort || !IsAnswer(status)) return written;
    if (!least_bytes) least_bytes = TRY(LeastBytesOf(files, catalog_.vault));
    const bool is_in_the_way = room.MayBeInTheWay(*least_bytes);
    // What its tasks have spilled may take the very room that it waits for. All of the answer is in this vault.
    if (room.has_waited_long() && !is_in_the_way && !std::exchange(has_ended_tasks_, true)) computation_.run().End();
    TRY(room.Pause(written.error(), {.disk_bytes = *least_bytes}, stop_));
    if (is_in_the_way && room.MayBeInTheWay(*least_bytes)) {
      return Fail(ErrorKind::kUnavailable, ErrorCode::kInTheWay,
                  "its answer takes room on its lead that another job may need");
    }
  }
  // A holder has pinned its trail along with its share.
  if (const RunEntry entry = hooks_.entry(); entry.Keepers() != entry.Holders()) {
    std::ignore = catalog_.holdings.Keep(entry);
  }
  return {};
}

Result<> Recorder::Secure(RunEntry& entry, const RunRecord& record, const Failures& failures, bool is_retry) {
  RunPacks& packs = computation_.packs();
  if (is_retry) packs.MendAll(hooks_.entry(), stop_);
  // They can be made again, so nobody waits for the nodes that had them.
  if (!packs.AreAtHand(record.packs)) return PackIsLost();
  const std::vector<Part> parts = TRY(packs.PartsOf(record.packs, computation_.results_sink()));
  entry.parts.insert(entry.parts.end(), parts.begin(), parts.end());
  const Result<> secured =
      catalog_.Secure(entry, Catalog::Sources::kOwnVaultFirst, stop_, failures, packs.LiveHolders());
  if (secured || secured.error().kind != ErrorKind::kNotFound || parts.empty()) return secured;
  packs.ForgetProofs();
  packs.MendAll(hooks_.entry(), stop_);
  return packs.AreAtHand(record.packs) ? secured : PackIsLost();
}

}  // namespace tine
