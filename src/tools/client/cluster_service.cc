#include "tools/client/cluster_service.h"

#include <thread>

#include "base/format_versions.h"
#include "base/small_file.h"
#include "cluster/catalog/census.h"
#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/pack_parts.h"
#include "cluster/catalog/results_index.h"
#include "cluster/catalog/transfer.h"
#include "data/store/memory_blobs.h"
#include "runs/run/outputs.h"
#include "runs/run/run_id.h"
#include "tools/client/attendant.h"
#include "tools/client/cluster_link.h"
#include "tools/client/lead_requests.h"
#include "tools/client/stand_in.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxPlacings = 8;
constexpr unsigned kMaxUploads = 4;
constexpr unsigned kMaxDraws = 32;
constexpr unsigned kReadTries = 4;
constexpr auto kLongestPause = 500ms;
constexpr auto kCancelPatience = 15s;
constexpr auto kSettlingPatience = 3s;
constexpr auto kLeadPatience = 3s;
// Without etcd a lookup takes seconds, and tells nothing new.
constexpr auto kBetweenLookups = 10s;
// By how much the time that reads have lost to failed tries may outgrow all other time.
constexpr auto kMostLostTime = 20s;
constexpr auto kMostLostByOneTry = 10s;  // This process may have been stopped meanwhile.

// A run's files. If none of the nodes that had them answers, it asks where they are now, and gives them
// time to come back.
class RunBlobs : public BlobSource {
 public:
  RunBlobs(ClusterLink& link, const RunEntry& entry, std::span<const NodeId> likeliest = {})
      : link_(link),
        run_(entry.id),
        was_settled_(entry.stage == RunStage::kSettled),
        had_expired_files_(entry.files_expired),
        likeliest_(likeliest.begin(), likeliest.end()),
        entry_(entry) {
    Locate(likeliest);
  }

  Result<Blob> Get(const Ref& ref) override {
    std::optional<Deadline> give_up;
    for (unsigned tries = 1;; ++tries) {
      const Deadline start = After(0s);
      insists_ |= tries > 1;
      link_.SetInsisting(insists_);
      Result<Blob> blob = remote_->Get(ref);
      link_.SetInsisting(true);
      if (!blob && blob.error().kind == ErrorKind::kNotFound && tries >= kReadTries) {
        // Until then, a record names blocks that only one lead has made.
        if (!was_settled_) {
          return Fail(ErrorKind::kUnavailable, "run {} lost its lead while it was being read; try again",
                      ToString(run_));
        }
        if (entry_.files_expired && !had_expired_files_) {
          return Fail(ErrorKind::kAbort, "files of run {} expired while it was being read; try again", ToString(run_));
        }
        return Fail(ErrorKind::kAbort,
                    "part of run {} is lost on all its holders ({}); put their disks back, or run the job again",
                    ToString(run_), blob.error().message);
      }
      if (blob || (tries >= kReadTries && blob.error().kind != ErrorKind::kUnavailable)) return blob;
      // While etcd elects a leader, one lookup can outlast all our patience. And two nodes may be of no help.
      if (give_up && tries < kReadTries) give_up = std::max(*give_up, After(kLongestPause));
      TRY(NamingHolders(link_.MoveOn(blob.error(), give_up)));
      if (tries + 1 >= kReadTries || Passed(next_lookup_)) {
        entry_ = TRY(NamingHolders(link_.Call(FindRun{run_, /*was_accepted=*/true})));
        next_lookup_ = After(kBetweenLookups);
      }
      Locate();
      // One blob has its own patience. This is for a command that reads thousands, each with some trouble.
      if (tries == 1 && start + kMostLostTime < made_up_) {
        return Fail(ErrorKind::kUnavailable,
                    "the nodes that hold run {} keep failing to answer ({}); see `tine cluster status`, and try again",
                    ToString(run_), blob.error().message);
      }
      made_up_ = std::max(made_up_, start) + 2 * std::min<Deadline::duration>(After(0s) - start, kMostLostByOneTry);
    }
  }
  void Prefetch(std::span<const Ref> refs) override { remote_->Prefetch(refs); }

 private:
  // The link blames whatever the cluster waits for, but one holder is all that a read needs.
  template <class T>
  Result<T> NamingHolders(Result<T> result) const {
    if (result || result.error().kind != ErrorKind::kUnavailable) return result;
    result.error().message.insert(0,
                                  fmt::format("cannot read part of run {} from {}, where it is kept; ", ToString(run_),
                                              NameNodes(likeliest_.empty() ? entry_.Holders() : likeliest_)));
    return result;
  }

  void Locate(std::span<const NodeId> likeliest = {}) {
    std::vector<NodeId> nodes = entry_.Holders();
    if (entry_.stage != RunStage::kSettled) nodes.insert(nodes.begin(), entry_.lead.node);
    // The node that we are talking to is known to be alive.
    if (const auto here = std::ranges::find(nodes, link_.node()); here != nodes.end()) {
      std::rotate(nodes.begin(), here, here + 1);
    }
    std::ranges::stable_partition(nodes, [&](NodeId node) { return std::ranges::count(likeliest, node) > 0; });
    remote_.emplace(link_, std::move(nodes), run_);
  }

  ClusterLink& link_;
  const RunId run_;
  const bool was_settled_;
  const bool had_expired_files_;
  const std::vector<NodeId> likeliest_;
  RunEntry entry_;
  Deadline next_lookup_;
  Deadline made_up_;  // By when the time that has been lost will have been matched by as much that has not.
  std::optional<RemoteBlobs> remote_;
  bool insists_ = false;
};

std::shared_ptr<BlobSource> OpenBlobsOf(ClusterLink& link, const RunEntry& entry, const Manifest& manifest,
                                        const OpenRemaker& open_remaker) {
  // Each group's reader asks its holders first.
  const auto blobs_of = [&link, entry](PackGroup group) {
    const Part* part = entry.FindPart(RoleOf(group));
    return std::make_shared<RunBlobs>(link, entry, part != nullptr ? NodesOf(part->holders) : std::vector<NodeId>());
  };
  auto kept = std::make_shared<UnpackedBlobs>(manifest.record, std::make_shared<RunBlobs>(link, entry), blobs_of,
                                              manifest.files_expired);
  if (!manifest.files_expired || !open_remaker) return kept;
  return WithExpiredFiles(manifest, std::move(kept), open_remaker);
}

// It reads the record again, since the caller's may have only some files, and not their makers.
Result<std::shared_ptr<BlobSource>> OpenBlobsIfExpired(ClusterLink& link, RunId run, const OpenRemaker& open_remaker) {
  const RunEntry entry = TRY(link.Call(FindRun{run, /*was_accepted=*/true}));
  if (!entry.files_expired || entry.results() == nullptr) return nullptr;
  RunBlobs blobs(link, entry);
  Manifest manifest{.id = run, .spec = entry.spec, .files_expired = true};
  manifest.record = TRY(SavedResults::Load(blobs, entry.results()->file)).record;
  return OpenBlobsOf(link, entry, manifest, open_remaker);
}

// Its text and steps, which a running run shows too, but not its answer.
RunRecord AsIfRunning(const RunRecord& record) {
  return {.status = RunStatus::kRunning,
          .stdout_text = record.stdout_text,
          .stderr_text = record.stderr_text,
          .text_spans = record.text_spans,
          .steps = record.steps,
          .step_count = record.step_count,
          .failed_step_count = record.failed_step_count};
}

// New blobs, in front of those of a source.
class Overlay : public MemoryBlobs {
 public:
  explicit Overlay(BlobSource& below) : below_(below) {}
  Result<Blob> Get(const Ref& ref) override {
    const Result<Blob> blob = MemoryBlobs::Get(ref);
    return blob ? blob : below_.Get(ref);
  }

 private:
  BlobSource& below_;
};

// Passes what a lead says on to a Watcher, and the Watcher's answers back.
class Following {
 public:
  Following(const ClusterLink& link, RunId run, const Watcher& watcher) : watcher_(watcher), request_{.run = run} {
    if (!watcher.world) return;
    attendant_.emplace(watcher.world);
    request_.attendant.emplace();
    stand_in_.emplace(link, run);
  }

  const WatchRun& NextRequest() {
    if (attendant_) attendant_->Report(request_);
    return request_;
  }

  void Hear(ClusterLink& link, NodeId lead, const RunNews& news) {
    const auto pass_on = [&] {
      PassOn(news);
      if (news.has_missed_text && watcher_.on_text) std::ignore = CatchUp(link, lead);  // The next news says so again.
    };
    stand_in_ ? stand_in_->While(pass_on) : pass_on();
  }

  // Asks a lead that has not begun to compute for a while what it waits for.
  void ExplainWait(ClusterLink& link, NodeId lead, const RunNews& news) {
    if (news.settled || news.progress != Progress()) next_explanation_ = After(kLeadPatience);
    if (!watcher_.on_wait || !Passed(next_explanation_)) return;
    const std::string what = link.Ask(lead, ObserveRun{request_.run}).value_or(Activity()).waiting_for;
    next_explanation_ = After(kLeadPatience);
    if (!what.empty() && std::exchange(explained_, what) != what) watcher_.on_wait(what);
  }

 private:
  void PassOn(const RunNews& news) {
    std::array<ByteView, 2> texts = {news.stdout_text, news.stderr_text};
    for (std::size_t turn = 0; turn < news.turns.size() + texts.size(); ++turn) {
      ByteView& text = texts.at(turn % 2);
      const std::size_t size = turn < news.turns.size() ? std::min(news.turns[turn], text.size()) : text.size();
      Show(turn % 2 == 0 ? abi::Stream::kStdout : abi::Stream::kStderr, text.first(size));
      text = text.subspan(size);
    }
    const Progress& progress = news.progress;
    if (watcher_.on_progress) {
      watcher_.on_progress({progress.forked, progress.done, progress.running, progress.retried, progress.left});
    }
    request_.asked = news.asked;
    if (attendant_) attendant_->Ask(news.questions);
  }

  Result<> CatchUp(ClusterLink& link, NodeId lead) {
    const RunRecord so_far = TRY(link.Ask(lead, ShowRun{request_.run}));
    RemoteBlobs blobs(link, {lead}, request_.run);
    const auto show = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) -> Result<> {
      if (watcher_.stop.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
      Show(stream, text);
      return {};
    };
    return ReadText(so_far, blobs, show, {request_.stdout_offset, request_.stderr_offset});
  }

  void Show(abi::Stream stream, ByteView text) {
    std::uint64_t& offset = stream == abi::Stream::kStdout ? request_.stdout_offset : request_.stderr_offset;
    if (watcher_.on_text && !text.empty()) watcher_.on_text(stream, offset, text);
    offset += text.size();
  }

  const Watcher& watcher_;
  WatchRun request_;
  std::optional<Attendant> attendant_;
  std::optional<StandIn> stand_in_;
  Deadline next_explanation_ = After(kLeadPatience);
  std::string explained_;
};

class ClusterService : public RunService {
 public:
  ClusterService(ClientConfig config, const Hash& identity, OpenRemaker open_remaker)
      : identity_(identity), open_remaker_(std::move(open_remaker)), link_(std::move(config)) {}
  ClusterService(NodeId self, ClusterLink::Door door) : open_remaker_(RefuseToRemake), link_(self, std::move(door)) {}

  RunId NewId() const override { return MarkIfRefused(NewRunId(identity_.value_or(Hash()))); }
  RunId IdAfter(RunId taken) const override { return MarkIfRefused(FirstIdOfCopy(taken)); }

  std::optional<std::string> OwnUser() override { return link_.config().credentials.user().name; }

  // A level never falls, so a folder that has it need not ask.
  Result<> CheckHasLevel(Level needed, std::string_view what) override {
    if (link_.config().cluster.level >= needed) return {};
    const Level level = TRY(link_.Call(ReadConfig())).level;
    if (level >= needed) return {};
    return Fail(ErrorKind::kBadInput,
                "{} needs level {}, and the cluster is at level {}; use the earlier release's `tine`, or upgrade every "
                "node and run "
                "`tine cluster finish-upgrade`",
                what, std::to_underlying(needed), std::to_underlying(level));
  }

  Result<> Store(const RunSpec& spec, const FileRef& file, BlobSource& source) override {
    return StoreAll(spec, {&file, 1}, source);
  }

  Result<> StoreAll(const RunSpec& spec, std::span<const FileRef> files, BlobSource& source) override {
    return StoreInGroups(spec, files, source, /*needs_quota=*/!spec.excerpt);
  }

  // A node takes the holders of a group to be those of its least file.
  Result<> StoreInGroups(const RunSpec& spec, std::span<const FileRef> files, BlobSource& source, bool needs_quota) {
    std::map<FileRef, std::vector<FileRef>> by_landmark;
    for (const FileRef& file : files) {
      const PartRole role = RoleOf(file, spec);
      if (file.size > 0) by_landmark[role == PartRole::kFile ? file : LandmarkOf(role)].push_back(file);
    }
    for (const auto& [landmark, group] : by_landmark) {
      const bool begins_new_run = needs_quota && uploads_.empty();
      TRY(Put(uploads_.emplace_back(Part{std::ranges::min(group)}, group, &source, landmark, begins_new_run)));
    }
    return {};
  }

  Result<RunId> Submit(RunId run, const RunSpec& spec) override {
    const std::vector<Upload> uploads = uploads_;
    for (unsigned draws = 1;; ++draws, run = NewId(), uploads_ = uploads) {
      const Result<> accepted = SubmitUploads({run, spec});
      if (accepted) return run;
      if (!IsIdNotFree(accepted.error()) || draws == kMaxDraws) return std::unexpected(accepted.error());
    }
  }

  Result<> Import(const Manifest& manifest, BlobSource& source, RunId original) override {
    const bool was_found = latest_.id == manifest.id;  // To mend a run takes no quota.
    TRY(StoreInGroups(manifest.spec, Manifest{.spec = manifest.spec}.Files(), source, /*needs_quota=*/!was_found));
    Overlay blobs(source);
    const SavedResults saved{manifest.record, manifest.spec.given_log ? FileRef() : manifest.input_log};
    const Part results = TRY(Part::OfResults(TRY(SaveAsStored(manifest.id, saved, blobs)), blobs));
    TRY(Put(uploads_.emplace_back(results, TRY(ListFiles(results, blobs)), &blobs, results.file)));
    for (const auto& [group, part] : TRY(PackParts(manifest.record.packs, blobs))) {
      const FileRef& landmark = SetOf(group) == 0 ? results.file : part.file;
      TRY(Put(uploads_.emplace_back(part, TRY(ListFiles(part, blobs)), &blobs, landmark)));
    }
    TRY(SubmitUploads({.run = manifest.id,
                       .spec = manifest.spec,
                       .imported = {{.status = manifest.record.status,
                                     .gist = manifest.record.gist(),
                                     .task_cpu_time = manifest.record.stats.task_cpu_time,
                                     .original_id = {original, FirstIdOfCopy(original)}}}}));
    TRY(Wait(manifest.id, {}));
    return {};
  }

  Result<Manifest> Wait(RunId run, const Watcher& watcher) override {
    TRY(Recollect(run));
    link_.BeginWait(watcher.stop);
    Result<> settled = AwaitSettled(watcher, Deadline::max());
    // As when its user is revoked. The run goes on, which kBadInput would deny.
    if (!settled && settled.error().kind == ErrorKind::kBadInput) settled.error().kind = ErrorKind::kUnavailable;
    Result<Manifest> manifest = settled ? ManifestOfLatest(watcher.file_prefix) : std::unexpected(settled.error());
    link_.EndWait();
    return manifest;
  }

  // A lead that does not answer may only be slow, or may just have finished. A new one has yet to catch up.
  Result<Manifest> Describe(RunId run) override {
    std::optional<Manifest> unshown;
    for (const Deadline give_up = After(kLeadPatience);; std::this_thread::sleep_for(kLongestPause)) {
      latest_ = TRY(Find(run));
      if (unshown && latest_.stage == RunStage::kOpen && latest_.epoch != unshown->epoch) return *std::move(unshown);
      // While etcd was away, its holders may have told a client the result. It must not seem to have gone.
      if (latest_.stage == RunStage::kRecorded) TRY(AwaitSettled({}, After(kSettlingPatience)));
      bool is_unshown = false;
      Manifest manifest = TRY(ManifestOfLatest(/*file_prefix=*/{}, &is_unshown));
      if (!is_unshown || (unshown && Passed(give_up))) return manifest;
      unshown = std::move(manifest);
    }
  }

  Result<std::optional<TestLogs>> FetchTestLogs(const Manifest& manifest, std::uint32_t number) override {
    if (manifest.record.status == RunStatus::kQueued) return std::nullopt;
    TRY(Recollect(manifest.id));
    return FetchLogsFromLead(link_, latest_, number,
                             [&]() -> Result<RunEntry> { return latest_ = TRY(Find(manifest.id)); });
  }

  Result<TestReply> AskOfTest(const Manifest& manifest, const TestRequest& request) override {
    TRY(Recollect(manifest.id));
    return AskLeadOfTest(link_, latest_, request);
  }

  Result<std::shared_ptr<BlobSource>> OpenBlobs(const Manifest& manifest) override {
    return OpenBlobsOver(link_, manifest);
  }

  Result<std::shared_ptr<BlobSource>> OpenBlobsForAnotherThread(const Manifest& manifest) override {
    return OpenBlobsOver(static_cast<ClusterLink&>(*more_links_.emplace_back(link_.Clone())), manifest);
  }

  Result<JobSpec> JobOf(const Manifest& manifest) override {
    if (!IsLeftOut(manifest.spec.job)) return manifest.spec.job;
    TRY(Recollect(manifest.id));
    RunBlobs blobs(link_, latest_, JobHolders(latest_));
    Result<JobSpec> job = LoadJob(latest_, blobs);
    if (job || job.error().kind != ErrorKind::kNotFound) return job;
    return Fail(ErrorKind::kAbort, "run {}: {}; run the job again", ToString(manifest.id), job.error().message);
  }

  Result<std::shared_ptr<BlobSource>> OpenTrail(const Manifest& manifest) override {
    TRY(Recollect(manifest.id));
    return std::make_shared<RemoteBlobs>(
        link_, latest_.trail ? std::vector{latest_.trail->node} : std::vector<NodeId>(), manifest.id);
  }

  Result<std::optional<RunId>> ExcerptOf(const Manifest& manifest) override {
    TRY(Recollect(manifest.id));
    return latest_.excerpt;
  }

  Result<std::vector<RunSummary>> List() override { return TRY(ListSome({})).runs; }

  Result<Listing> ListSome(const Wanted& wanted) override {
    const RunQuery::Recent only{wanted.since,       wanted.user, wanted.id_prefix, wanted.night,
                                wanted.last_before, {},          wanted.name};
    Listing listing;
    for (std::optional<RunId> next = RunId{}; next;) {
      // A job's earlier runs only say which failures are new, and its result must be fetched even without etcd.
      ListRunsFrom request{*next, only, !wanted.last_before.empty() && !Passed(listed_at_ + 2s)};
      Result<ListRunsFrom::Reply> reply = wanted.last_before.empty() ? link_.Call(request) : link_.Try(request);
      if (!reply && std::exchange(request.is_follow_up, false)) reply = link_.Try(request);
      ListRunsFrom::Reply some = TRY(std::move(reply));
      std::ranges::move(some.runs, std::back_inserter(listing.runs));
      listing.left_out = some.left_out;
      next = some.next;
      if (!request.is_follow_up) listed_at_ = After(0s);
    }
    return listing;
  }

  Digests ReadDigestsOf(std::span<const RunId> runs) override {
    Digests all;
    for (std::size_t first = 0; first < runs.size(); first += ReadDigests::kMaxRuns) {
      const auto some = runs.subspan(first, std::min(runs.size() - first, ReadDigests::kMaxRuns));
      Result<Digests> read = link_.Try(ReadDigests{{some.begin(), some.end()}});
      if (read) all.merge(*read);
      for (const RunId late : read ? std::span<const RunId>() : some) all.try_emplace(late);
    }
    return all;
  }

  Result<RunSummary> Summarise(RunId run) override { return TRY(Find(run)).Summary(); }

  Result<Activity> Observe(RunId run) override {
    TRY(Recollect(run));
    const std::string lead = ToString(latest_.lead.node);
    if (latest_.status == RunStatus::kQueued) {
      return Activity{.waiting_for = fmt::format("its turn on {}, its lead", lead)};
    }
    Result<Activity> asked = link_.Ask(latest_.lead.node, ObserveRun{run});
    if (!asked && latest_.stage == RunStage::kOpen) {
      return Fail(ErrorKind::kUnavailable, "it may be between leads ({}); try again", asked.error().message);
    }
    Activity activity = std::move(asked).value_or(Activity());
    if (latest_.stage == RunStage::kRecorded) activity.waiting_for = "its results to be on three disks";
    return activity;
  }

  Result<std::vector<SurveyedNode>> ListNodes() override { return link_.Call(SurveyNodes()); }

  Result<> Keep(RunId run, const Diagnosis& diagnosis) override {
    TRY(link_.Call(SaveDiagnosis{run, diagnosis}));
    return {};
  }

  Result<> Cancel(RunId run) override {
    if (std::exchange(last_cancelled_, run) == run) link_.Revive();
    const RunEntry found = TRY(Find(run));  // Only that can tell a run that is lost from one that never was.
    TRY(link_.Call(StopRun{SeenRun::Of(found)}));
    TRY(Recollect(run));
    TRY(AwaitSettled({}, After(kCancelPatience)));
    if (latest_.stage == RunStage::kSettled) return {};
    const std::string what = link_.Ask(latest_.lead.node, ObserveRun{run}).value_or(Activity()).waiting_for;
    return Fail(ErrorKind::kUnavailable,
                "the run has been told to stop, but has not done so after {} s; `tine wait` will say when it has{}",
                kCancelPatience.count(), what.empty() ? "" : ". It waits for " + what);
  }

  Result<std::vector<NodeId>> Remove(RunId run) override {
    // Looked for first, since a request that had to be repeated finds the run gone.
    const RunEntry found = TRY(Find(run));
    const Result<Done> removed = link_.Call(StopRun{SeenRun::Of(found), true});
    if (!removed && removed.error().kind != ErrorKind::kNotFound) return std::unexpected(removed.error());
    latest_ = {};
    return link_.Call(SpreadRemoval{run}).value_or(found.Keepers());
  }

 private:
  RunId FirstIdOfCopy(RunId run) const { return IdOfCopy(run, identity_.value_or(Hash())); }
  RunId MarkIfRefused(RunId drawn) const {
    return refused_in_ ? MarkWithEra(drawn, std::to_underlying(*refused_in_), identity_.value_or(Hash())) : drawn;
  }

  struct Upload {
    Part part;
    std::vector<FileRef> files;
    BlobSource* source;
    FileRef landmark;  // They go where this file belongs.
    bool begins_new_run = false;
  };

  Result<RunEntry> Find(RunId run) { return link_.Call(FindRun{run, identity_ && WasMadeFor(run, *identity_)}); }

  Result<std::shared_ptr<BlobSource>> OpenBlobsOver(ClusterLink& link, const Manifest& manifest) {
    TRY(Recollect(manifest.id));
    link_.SetSourceRun(manifest.spec.excerpt ? manifest.spec.excerpt->of : manifest.id);
    std::shared_ptr<BlobSource> blobs = OpenBlobsOf(link, latest_, manifest, open_remaker_);
    if (manifest.files_expired || !open_remaker_) return blobs;
    return AcrossExpiry(manifest.record, std::move(blobs),
                        std::bind_front(OpenBlobsIfExpired, std::ref(link), manifest.id, open_remaker_));
  }

  // An import mends a run only if it has the very same results, and those of a lead before 0.5.0 have no index.
  Result<FileRef> SaveAsStored(RunId run, const SavedResults& saved, BlobSink& sink) {
    const Part* stored = latest_.id == run ? latest_.results() : nullptr;  // An importer has just described it.
    if (stored != nullptr && stored->file == TRY(WriteFile(sink, Encode(kCatalogFormat, saved)))) return stored->file;
    return saved.Save(sink);
  }

  Result<> Put(Upload& upload) {
    upload.part.holders = TRY(StoreTogether(upload));
    return {};
  }

  // Until a run pins it, an upload is not even synced. So it is gone if its nodes have restarted; or if it was already
  // there for another run, and that has been removed.
  Result<> SubmitUploads(SubmitRun request) {
    std::vector<Upload> uploads = std::exchange(uploads_, {});
    link_.BeginWait({});
    const Result<etcd::Era> era = link_.Call(ReadEra());
    link_.EndWait();
    request.era = TRY(era);
    for (unsigned tries = 1;; ++tries) {
      request.stored.clear();
      for (const Upload& upload : uploads) {
        (upload.part.is_results() ? request.imported->results : request.stored.emplace_back()) = upload.part;
      }
      link_.BeginWait({});  // As long as a third node may take to restart.
      Result<RunEntry> accepted = link_.Call(request);
      link_.EndWait();
      if (!accepted && IsIdNotFree(accepted.error())) {
        refused_in_ = request.era;
        if (request.imported) return NoSuchRun(ToString(request.run));
      }
      if (accepted || accepted.error().kind != ErrorKind::kNotFound || tries == kMaxUploads) {
        latest_ = TRY(std::move(accepted));
        return {};
      }
      for (Upload& upload : uploads) TRY(Put(upload));
    }
  }

  Result<std::vector<Member>> StoreTogether(const Upload& upload) {
    Failures failures;
    Error last{ErrorKind::kUnavailable, "no node is alive"};
    // However many nodes have died unnoticed, each try that finds one more is progress.
    for (unsigned fruitless = 0; fruitless < kMaxPlacings;) {
      std::vector<Member> holders = TRY(link_.Call(PlaceFile{upload.landmark, failures, upload.begins_new_run}));
      Failures fresh = TRY(PushFiles(link_, NodesOf(holders), upload.files, *upload.source));
      if (fresh.empty() && !holders.empty()) return holders;
      if (!fresh.empty()) last = fresh.begin()->second;
      const std::size_t known = failures.size();
      failures.merge(fresh);
      if (failures.size() == known) ++fruitless;
      if (!holders.empty()) continue;
      failures.clear();
      link_.Switch();
    }
    return Fail(ErrorKind::kUnavailable, "cannot store a file in the cluster: {}", last.message);
  }

  // Makes `latest_` an entry of this run, though perhaps an old one.
  Result<> Recollect(RunId run) {
    if (latest_.version == 0 || latest_.id != run) latest_ = TRY(Find(run));
    return {};
  }

  // Follows `latest_`. It is no error if `until` comes first.
  Result<> AwaitSettled(const Watcher& watcher, Deadline until) {
    const RunId run = latest_.id;
    Following following(link_, run, watcher);
    std::chrono::milliseconds pause = 0ms;
    bool is_in_outage = false;
    while (latest_.stage != RunStage::kSettled && !Passed(until)) {
      if (watcher.stop.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
      link_.SwitchIfCutOff();
      Result<RunNews> news = link_.Ask(latest_.lead.node, following.NextRequest());
      if (news) {
        following.Hear(link_, latest_.lead.node, *news);
        following.ExplainWait(link_, latest_.lead.node, *news);
        if (news->settled) latest_ = *std::move(news->settled);
        pause = 0ms;
        continue;
      }
      if (news.error().kind == ErrorKind::kUnavailable) link_.Switch();
      std::this_thread::sleep_for(std::exchange(pause, std::min(2 * pause + 10ms, kLongestPause)));
      Result<RunEntry> found = Find(run);
      if (!found && found.error().kind == ErrorKind::kUnavailable && watcher.on_outage &&
          link_.has_heard_a_node_lately()) {
        if (!std::exchange(is_in_outage, true)) watcher.on_outage(found.error());
        link_.Revive();
        continue;
      }
      latest_ = TRY(std::move(found));
      is_in_outage = false;
    }
    return {};
  }

  // Sets `is_unshown` if the run is open, and its lead did not say what it has to show.
  Result<Manifest> ManifestOfLatest(std::string_view file_prefix, bool* is_unshown = nullptr) {
    const RunEntry& entry = latest_;
    Manifest manifest{.id = entry.id, .epoch = entry.epoch, .spec = entry.spec, .acknowledged = entry.acknowledged()};
    manifest.record.status = entry.Summary().status;
    manifest.record.reason = entry.reason;
    manifest.start_time = entry.start_time;
    manifest.diagnoses = entry.diagnoses;
    if (const Part* results = entry.results(); results != nullptr && entry.stage == RunStage::kSettled) {
      RunBlobs blobs(link_, entry);
      // A replay may need any file, or its maker: to make one again, or to find where a job without a list failed.
      const bool may_replay = entry.files_expired || (entry.status != RunStatus::kOk && !entry.spec.job.tests);
      SavedResults saved = TRY(LoadResultsUnder(blobs, results->file, may_replay ? "" : file_prefix));
      manifest.record = std::move(saved.record);
      manifest.input_log = saved.input_log;
      manifest.files_expired = entry.files_expired;
      if (entry.trail) manifest.trail = entry.trail->files;
      manifest.replicas = entry.OutputReplicas();
      manifest.input_replicas = entry.InputReplicas();
    } else if (results != nullptr) {
      RunBlobs blobs(link_, entry);
      manifest.record = AsIfRunning(TRY(SavedResults::Load(blobs, results->file)).record);
    } else if (manifest.record.status == RunStatus::kRunning) {
      Result<RunRecord> shown = link_.Ask(entry.lead.node, ShowRun{entry.id});
      if (shown) manifest.record = *std::move(shown);
      if (!shown)
        manifest.record.reason = fmt::format("it may be between leads ({}); try again", shown.error().message);
      if (is_unshown != nullptr) *is_unshown = !shown && entry.stage == RunStage::kOpen;
    }
    if (entry.spec.given_log) manifest.input_log = *entry.spec.given_log;
    return manifest;
  }

  const std::optional<Hash> identity_;  // Of the cluster. A client inside a node has none.
  const OpenRemaker open_remaker_;
  ClusterLink link_;
  std::vector<std::unique_ptr<Courier>> more_links_;  // Its clones.
  std::vector<Upload> uploads_;                       // Since the last Submit.
  std::optional<etcd::Era> refused_in_;               // In which an id was not free.
  std::optional<RunId> last_cancelled_;
  Deadline listed_at_;  // A listing of earlier runs just after it need be no fresher.
  RunEntry latest_;     // The last that we heard of, which saves asking again.
};

}  // namespace

Result<std::unique_ptr<RunService>> ConnectToCluster(const std::filesystem::path& cluster_folder,
                                                     OpenRemaker open_remaker) {
  ClientConfig config = TRY(ClientConfig::Load(cluster_folder));
  // It is the same in every folder of the cluster, however old.
  const std::string authority = TRY(ReadSmallFile(config.credentials.folder() / Credentials::kNodeAuthorityFile));
  return std::make_unique<ClusterService>(std::move(config), HashBytes(AsBytes(authority)), std::move(open_remaker));
}

std::unique_ptr<RunService> ClusterFromInside(NodeId self, std::function<Bytes(ByteView)> door) {
  return std::make_unique<ClusterService>(self, std::move(door));
}

}  // namespace tine
