#include "cluster/node/user_service.h"

#include "base/wakeup.h"
#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/scratch_run.h"
#include "cluster/node/access.h"
#include "cluster/node/admission.h"
#include "cluster/node/diagnoses.h"
#include "cluster/node/dispatch.h"
#include "cluster/node/lead_choice.h"
#include "cluster/node/log_witnesses.h"
#include "cluster/node/lowest_ids.h"
#include "cluster/node/owners.h"
#include "cluster/node/run_finder.h"
#include "cluster/node/transient_replays.h"
#include "net/authority.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr std::size_t kThreads = 16;
constexpr std::size_t kMaxQueued = 4096;
constexpr std::size_t kMostElementBytes = 16 << 20;  // Of a request, once it is decoded.
// A thousand new connections at once take so long that all their nodes would seem silent.
constexpr std::size_t kNodesSurveyedAtOnce = 32;
constexpr std::chrono::hours kMostClockLead{24};  // Of a client's clock over this node's.
constexpr std::chrono::seconds kFirstEraWait{3};
constexpr std::chrono::milliseconds kCensusPollInterval{100};

std::unexpected<Error> NotJoined() {
  return Fail(ErrorKind::kUnavailable, "the node has not joined the cluster; see `tine cluster status`");
}

std::unexpected<Error> CannotRecover() { return Fail(ErrorKind::kBadInput, "this node cannot recover the cluster"); }

// To every node that answers, so that no copy needs repair.
void SpreadSettings(const Catalog& catalog) {
  const std::vector<NodeId> nodes =
      catalog.peers.view()->LiveFirst(catalog.peers.view()->LiveNodes(), std::array{catalog.peers.self()});
  for (std::span<const NodeId> rest = nodes; !rest.empty();) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesSurveyedAtOnce));
    Errand(catalog.peers).AskAll(some, SaveSettings());
    rest = rest.subspan(some.size());
  }
}

// Where the client says it has put a file is only where to look first. That includes nodes that are not live in `view`,
// which may be behind the one that the client was given.
Part WithKnownHolders(Part part, const ClusterView& view) {
  std::erase_if(part.holders,
                [&](const Member& holder) { return std::to_underlying(holder.node) >= view.hosts.size(); });
  part.holders.resize(std::min(part.holders.size(), kCopies));
  return part;
}

struct Uploads : JobParts {
  std::vector<NodeId> nodes;  // The inputs of one group may have gone to different ones.
};

Result<Uploads> UploadsOf(const SubmitRun& request, const ClusterView& view) {
  std::vector<Part> stored;
  std::set<NodeId> nodes;
  for (const Part& part : request.stored) {
    for (const Member& holder : stored.emplace_back(WithKnownHolders(part, view)).holders) nodes.insert(holder.node);
  }
  Uploads uploads{TRY(JobParts::Of(request.spec, stored)), {nodes.begin(), nodes.end()}};
  if (!request.imported) return uploads;
  uploads.parts.push_back(WithKnownHolders(request.imported->results, view));
  std::set<PartRole> roles;
  for (const Part& part : stored) {
    if (part.is_packs() && roles.insert(part.role).second) uploads.parts.push_back(part);
  }
  return uploads;
}

// Also chooses its lead. If all that takes long, the first holders may have given up meanwhile. So they are all asked
// again, until there is time to spare for the write to etcd.
Result<> SecureSubmission(const Catalog& catalog, const ClusterView& view, Uploads& uploads, RunEntry& entry) {
  while (true) {
    const Deadline in_time = After(SubmitTime(entry) / 2);
    TRY(catalog.SecureUploads(entry, uploads.lists, uploads.nodes));
    // Securing may have shown some node to be unfit.
    const std::shared_ptr<const ClusterView> later = catalog.peers.view();
    entry.lead = ChooseLead(catalog.peers, later->live.empty() ? view : *later, entry.id);
    if (!Passed(in_time)) return {};
  }
}

// For a run that is imported again. etcd has this before any holder: one that had a later restore time than etcd's
// would take the next removal for one that a restore had undone.
Result<StoredEntry> RestartRetention(const Catalog& catalog, const User& user, const SubmitRun& request,
                                     const StoredEntry& own) {
  if (own.revision == 0) return own;
  const auto restart = [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != RunStage::kSettled || entry.removed() || !IsSameRun(entry, request)) return false;
    if (!MayRead(user, entry.spec)) return IdNotFree();
    entry.restore_time = std::max(entry.restore_time, TRY(catalog.bin.ConfirmedClock()));
    // A user may have imported it first.
    if (IsAdministrator(user) && !entry.IsOwnerKnown()) {
      Ownership::Of(request.spec).ApplyTo(entry.spec);
      entry.assigned_in = kAssignedByImport;
    }
    return true;
  };
  return catalog.table.Update(own, restart, UnlessRevoked(user));
}

// The run is there, but its files may have been lost since. The client has just uploaded them, which pins nothing.
Result<bool> ImportAgain(const Catalog& catalog, const SubmitRun& request, RunEntry& entry) {
  if (entry.stage != RunStage::kSettled || entry.removed()) return false;
  Uploads uploads = TRY(UploadsOf(request, *catalog.peers.view()));
  for (Part& part : entry.parts) {
    const auto upload = std::ranges::find(uploads.parts, part.file, &Part::file);
    if (upload == uploads.parts.end()) continue;
    for (const NodeId node : NodesOf(upload->holders)) {
      if (std::ranges::count(part.holders, node, &Member::node) == 0) part.holders.push_back({node, kUnproven});
    }
  }
  TRY(catalog.SecureUploads(entry, uploads.lists, uploads.nodes));
  return true;
}

// Other nodes take the places of holders that could not save a restore, so that it need not wait for repair.
Result<> SecureRestored(const Catalog& catalog, const SeenRun& seen) {
  Failures leaving;
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  for (const NodeId node : view->inactive) leaving[node] = {ErrorKind::kUnavailable, "it is leaving"};
  TRY(catalog.table.Update(TRY(catalog.table.Read(seen.id)), [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != RunStage::kSettled || entry.binned || !seen.IsOutdatedBy(entry)) {
      return Fail(ErrorKind::kUnavailable, "it has not been restored");
    }
    TRY(catalog.Secure(entry, Catalog::Sources::kHolders, {}, leaving));
    return true;
  }));
  return {};
}

// The reply to a ListRunsFrom; or, with no `request`, to a ListRuns.
Bytes EncodeListing(const Catalog& catalog, const User& user, const std::optional<ListRunsFrom>& request) {
  Result<ListRunsFrom::Reply> some = ListSummaries(catalog, user, request.value_or(ListRunsFrom()));
  // This node is stopping. The client should ask another.
  if (!some && some.error().kind == ErrorKind::kCancelled) some.error().kind = ErrorKind::kUnavailable;
  for (RunSummary& run : some ? some->runs : std::span<RunSummary>()) ShowOnlyReadable(user, run.user, run.diagnoses);
  if (!some || request) return EncodeReply(some);
  if (some->next)
    return EncodeError({ErrorKind::kBadInput, "there are too many runs for one reply; use a later `tine`"});
  return EncodeReply(Result<ListRuns::Reply>(std::move(some->runs)));
}

}  // namespace

UserService::UserService(const Catalog& catalog, WeightTable& weights, ConfigTable& configs, ConfigRelay& applied,
                         TombstoneMover& tombstones, TransientRegistry& transients, Recover recover, Describe describe,
                         Admit admit)
    : catalog_(catalog),
      weights_(weights),
      configs_(configs),
      applied_(applied),
      tombstones_(tombstones),
      transients_(transients),
      recover_(std::move(recover)),
      describe_(std::move(describe)),
      admit_(std::move(admit)),
      workers_(kThreads, kMaxQueued),
      catching_up_(1, kMaxQueued) {}

void UserService::Handle(const ClientRequest& client) {
  if (IsAdministrator(client.user) || applied_.is_current()) return Answer(client);
  const bool posted = catching_up_.Post([this, client] {
    if (!applied_.is_current()) applied_.CatchUp({});
    Answer(client);
  });
  if (!posted) client.reply(EncodeError(NodeOverloaded().error()));
}

Result<> UserService::CheckNotRevoked(const User& user) {
  if (!IsAdministrator(user) && !applied_.is_current()) applied_.CatchUp({});
  return CheckIsAdmitted(user);
}

Result<> UserService::CheckIsAdmitted(const User& user) const {
  const bool is_alone = applied_.is_alone();  // First, since it takes up what it hears before it stops being so.
  if (applied_.HasRevoked(user)) return CredentialRevoked();
  if (IsAdministrator(user) || !is_alone) return {};
  return Fail(ErrorKind::kUnavailable, ErrorCode::kNotCaughtUp,
              "the cluster cannot tell who may use it: {} has heard from no other node since it started, so it serves "
              "only the administrator; have another node started",
              ToString(catalog_.peers.self()));
}

void UserService::Answer(const ClientRequest& client) {
  if (const Result<> admitted = CheckIsAdmitted(client.user); !admitted)
    return client.reply(EncodeError(admitted.error()));
  if (client.was_too_large) {
    return client.reply(
        EncodeError({ErrorKind::kBadInput, fmt::format("the request passes {} MiB", kMaxRequestBytes >> 20)}));
  }
  Result<UserRequest> any = DecodeRequest<UserRequest>(client.bytes, kMostElementBytes);
  if (!any) return client.reply(EncodeError(any.error()));
  const Result<> allowed = CheckMayAsk(client.user, *any);
  if (!allowed) return client.reply(EncodeError(allowed.error()));
  SignAs(client.user, *any);
  Dispatch(*std::move(any), client.reply, [&]<class Request>(Request request, Respond<Request> respond) {
    if constexpr (std::is_same_v<Request, Relay>) {
      const auto* get = std::get_if<GetBlobs>(&request.request);
      if (get == nullptr) return PassOn(request, respond);
      client.await_room(get->hashes.size() * kChunkBytes, [this, request, respond] { PassOn(request, respond); });
    } else if constexpr (std::is_same_v<Request, ListRuns>) {
      AwaitListing({client});
    } else if constexpr (std::is_same_v<Request, ListRunsFrom>) {
      AwaitListing({client, std::move(request)});
    } else {
      RespondFrom(workers_, std::move(respond),
                  [this, user = client.user, connected = client.connected, arrival = etcd::QueuedRequest::Now(),
                   request = std::move(request)]() mutable -> Result<typename Request::Reply> {
                    if (!connected()) return Fail(ErrorKind::kCancelled, "the client has gone");
                    const etcd::QueuedRequest queued(arrival);
                    Result<typename Request::Reply> reply = this->Serve(user, std::move(request));
                    if constexpr (std::is_same_v<typename Request::Reply, RunEntry>) {
                      if (reply) TRY(CheckMayRead(user, *reply));
                      if (reply) ShowOnlyReadable(user, reply->spec.user, reply->diagnoses);
                    }
                    // This node is stopping, perhaps because this very request removed it. The client should ask
                    // another.
                    if (!reply && reply.error().kind == ErrorKind::kCancelled)
                      reply.error().kind = ErrorKind::kUnavailable;
                    return reply;
                  });
    }
  });
}

void UserService::PassOn(const Relay& relay, const Respond<Relay>& respond) {
  const std::size_t node_count = catalog_.peers.view()->hosts.size();
  const auto exists = [&](NodeId node) { return std::to_underlying(node) < node_count; };
  if (!std::ranges::all_of(relay.nodes, exists)) {
    return respond(Fail(ErrorKind::kBadInput, "a user may not make that request"));
  }
  const auto* get = std::get_if<GetBlobs>(&relay.request);
  if (get != nullptr && get->only_if_healthy && relay.nodes.size() == 1 &&
      catalog_.peers.health().StandingOf(relay.nodes[0]) != health::Standing::kOk) {
    return respond(
        std::vector<Bytes>{EncodeError({ErrorKind::kUnavailable, ToString(relay.nodes[0]) + " is not healthy"})});
  }
  const bool has_alternative =
      std::holds_alternative<OfferFiles>(relay.request) || std::holds_alternative<GetBlobs>(relay.request);
  catalog_.peers.Scatter(relay.nodes, relay.request, respond,
                         has_alternative ? Peers::Temper::kHasty : Peers::Temper::kPatient);
}

Result<std::vector<Member>> UserService::Serve(const User& user, const PlaceFile& request) {
  // It might choose a node that has failed, and never hear the verdict that ends the wait for it.
  if (catalog_.peers.health().is_out_of_touch()) TRY(weights_.Of(user.name));
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  if (view->live.empty()) return NotJoined();
  if (request.begins_new_run) TRY(CheckQuota(catalog_, applied_.config(), user.name));
  std::vector<Member> holders = Place(*view, KeyOf(request.file), {}, request.failures);
  if (holders.size() < view->copies()) {
    Error shortage = ExplainShortage(*view, request.failures);
    if (shortage.kind == ErrorKind::kAbort) return std::unexpected(std::move(shortage));
  }
  return holders;
}

// An era that looks like the first may end when a node that remembers another reaches etcd, which aborts the jobs in
// flight. So those that have not been heard get a moment; but only once, since they may be dead.
Result<etcd::Era> UserService::Serve(const User& user, ReadEra /*request*/) {
  for (Wakeup pause;; pause.Sleep(kCensusPollInterval, {})) {
    TRY(weights_.Of(user.name));  // Any read brings the era up to date.
    if (!catalog_.census.is_first_era() || catalog_.census.ReadComplete()) break;
    const etcd::Era era = catalog_.census.era();
    const MutexLock lock(mutex_);
    if (Passed(first_era_waits_.try_emplace(era, After(kFirstEraWait)).first->second)) break;
  }
  return catalog_.census.era();
}

Result<RunEntry> UserService::Serve(const User& user, SubmitRun request) {
  const ClusterConfig cluster = applied_.config();
  AbridgeLiveNames(request.spec);
  TRY(CheckBounds(user, request));
  const std::optional<RunEntry> original = TRY(FindOriginal(catalog_, request));
  TRY(OwnerOfNewRun(catalog_, cluster.level, user, request, original)).ApplyTo(request.spec);
  request.spec.weight = TRY(weights_.Of(user.name));
  const etcd::Era era = catalog_.census.era();  // As of reading the weight.
  StoredEntry own = TRY(ReadOwnEntry(catalog_, user, request, era));
  if (request.imported) own = TRY(RestartRetention(catalog_, user, request, own));
  if (own.revision == 0 && request.spec.excerpt) TRY(NameExcerpt(user, request));
  const auto accept = [&](RunEntry& entry) -> Result<bool> {
    if (entry.version > 1 && !(MayRead(user, entry.spec) && IsSameRun(entry, request))) return IdNotFree();
    if (entry.version > 1) return request.imported ? ImportAgain(catalog_, request, entry) : false;  // Or a retry.
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    if (view->live.empty()) return NotJoined();
    TRY(admit_(era));
    entry.version = RunEntry::FirstVersionOf(era);
    entry.spec = request.spec;
    entry.level = cluster.level;
    // It would keep the run from expiring.
    if (auto& time = entry.spec.submit_time; time > WallClock() + kMostClockLead) {
      time = std::min(time, catalog_.bin.LatestClock());
    }
    Uploads uploads = TRY(UploadsOf(request, *view));
    entry.spec.job = uploads.job;
    entry.parts = uploads.parts;
    if (const auto& imported = request.imported) {
      entry.stage = RunStage::kRecorded;
      entry.status = imported->status;
      entry.gist = imported->gist;
      entry.task_cpu_time = imported->task_cpu_time;
      if (cluster.level >= kLevelOfEvidence && IsAdministrator(user)) entry.assigned_in = kAssignedByImport;
      if (original) entry.copy_of = original->id;
      // It was submitted long ago, so its retention would otherwise run from its lead's clock alone.
      entry.start_time = catalog_.bin.LatestClock();
      entry.restore_time = entry.start_time;  // It outranks a tombstone of the same id that etcd has lost.
    } else if (request.era != era) {
      // An earlier try may have led to an answer. If a holder puts that back, this write fails.
      const Census census = TRY(catalog_.census.ReadComplete());
      if (census.may_have_lost_runs()) ResolveDoubt(entry, census);
    }
    if (check_room_) TRY(check_room_());
    if (!entry.spec.excerpt) TRY(CheckQuota(catalog_, cluster, user.name));
    if (cluster.level >= kLevelOfPrivateRuns) TRY(CheckPossession(catalog_, user, request));
    if (entry.stage == RunStage::kOpen) entry.first_replicas = ChooseFirstReplicas(catalog_, entry.id);
    TRY(SecureSubmission(catalog_, *view, uploads, entry));
    return true;
  };
  Result<StoredEntry> accepted = catalog_.table.Update(own, accept, UnlessRevoked(user));
  if (!accepted && !request.imported) {
    // An earlier try may have been accepted, and its reply lost.
    Result<StoredEntry> earlier = catalog_.table.Read(request.run);
    if (earlier && earlier->revision != 0 && IsSameRun(earlier->entry, request)) accepted = std::move(earlier);
  }
  const StoredEntry stored = TRY(std::move(accepted));
  if (stored.entry.removed()) return NoSuchRun(ToString(request.run));
  return Assign(stored).entry;
}

// Before the excerpt exists, so that there is none that nothing names.
// Anybody who may debug the run may. Its input log is in its record, so whoever reads the excerpt compares that.
Result<> UserService::NameExcerpt(const User& user, const SubmitRun& request) {
  const RunId run = request.spec.excerpt->of;
  const RunId excerpt = request.run;
  const auto name = [&](RunEntry& entry) -> Result<bool> {
    TRY(CheckMayRead(user, entry));
    if (entry.stage != RunStage::kSettled || entry.binned || entry.spec.excerpt) return NoSuchRun(ToString(run));
    if (!HasJob(entry, request.spec.job) || !request.spec.given_log) {
      return Fail(ErrorKind::kBadInput, "an excerpt must have the job and the input log of run {}", ToString(run));
    }
    if (entry.excerpt == excerpt) return false;
    TRY(RemoveExcerptOf(entry));
    entry.excerpt = excerpt;
    return true;
  };
  const RunEntry named =
      TRY(catalog_.table.Update(TRY(FindEntryToChange(catalog_, run)), name, UnlessRevoked(user))).entry;
  Errand(catalog_.peers).AskAll(named.Holders(), KeepRun{named});  // Or they would put it back without that name.
  return {};
}

// Whoever asked for it, since it is only a cache.
Result<> UserService::RemoveExcerptOf(const RunEntry& entry) {
  if (!entry.excerpt) return {};
  const StoredEntry stored = TRY(catalog_.table.Read(*entry.excerpt));
  const RunSpec& spec = stored.entry.spec;
  if (!spec.excerpt || spec.excerpt->of != entry.id) return {};
  const Result<Done> removed = Serve(User{kAdministrator}, StopRun{SeenRun::Of(stored.entry), /*remove=*/true});
  if (!removed && removed.error().kind != ErrorKind::kNotFound) return std::unexpected(removed.error());
  return {};
}

// The run's steward would see to all this too, but only when the lead's lease had run out.
StoredEntry UserService::Assign(const StoredEntry& stored) {
  const Member first = stored.entry.lead;
  if (Errand(catalog_.peers).Ask(first.node, TellLead{stored})) return stored;
  const Result<StoredEntry> moved = catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
    entry.lead = PickOne(*catalog_.peers.view(), KeyOf(entry.id), first.node).value_or(first);
    return entry.status == RunStatus::kQueued;
  });
  if (moved) catalog_.TellLeadOf(*moved);
  return moved.value_or(stored);
}

Result<RunEntry> UserService::Serve(const User& user, FindRun request, Search search) {
  const StaleCopy stale = IsAdministrator(user) ? StaleCopy::kWillDo : StaleCopy::kIsRefused;
  RunEntry entry = TRY(FindEntry(catalog_, request.run, request.was_accepted, search, stale));
  if (entry.removed()) return NoSuchRun(ToString(request.run));
  return entry;
}

Result<RunEntry> UserService::Serve(const User& user, SearchForRun request) {
  return Serve(user, request.find, Search::kEveryNode);
}

// A listing takes much memory, so there is one at a time. It serves all of a user's requests for the same that had
// come when it began.
void UserService::AwaitListing(Reader reader) {
  {
    const MutexLock lock(mutex_);
    if (readers_.size() >= kMaxQueued)
      std::erase_if(readers_, [](const Reader& one) { return !one.client.connected(); });
    readers_.push_back(std::move(reader));
    if (std::exchange(is_listing_, true)) return;
  }
  lister_.Post([this] { List(); });
}

// No user goes twice while another waits.
std::vector<UserService::Reader> UserService::TakeReaders(const std::string& last_user) {
  const MutexLock lock(mutex_);
  std::erase_if(readers_, [](const Reader& one) { return !one.client.connected(); });
  is_listing_ = !readers_.empty();
  if (!is_listing_) return {};
  const Reader next =
      *std::ranges::min_element(readers_, {}, [&](const Reader& one) { return one.client.user.name == last_user; });
  const auto asks_the_same = [&](const Reader& one) {
    return one.request == next.request && one.client.user == next.client.user;
  };
  std::vector<Reader> taken;
  std::ranges::copy_if(readers_, std::back_inserter(taken), asks_the_same);
  std::erase_if(readers_, asks_the_same);
  return taken;
}

void UserService::List() {
  for (std::vector<Reader> readers = TakeReaders(""); !readers.empty();
       readers = TakeReaders(readers[0].client.user.name)) {
    const etcd::QueuedRequest queued(readers[0].arrival);
    const auto reply =
        std::make_shared<const Bytes>(EncodeListing(catalog_, readers[0].client.user, readers[0].request));
    for (const auto& [client, request, arrival] : readers) {
      client.await_room(reply->size(), [reply, send = client.reply] { send(*reply); });
    }
  }
}

Result<etcd::Revision> UserService::Serve(const User& /*user*/, ReadWeightsRevision /*request*/) {
  return weights_.ReadRevision();
}

Result<Weights> UserService::Serve(const User& /*user*/, const WeighUsers& request) {
  for (const auto& [name, weight] : request.changes) TRY(Authority::CheckUserName(name));
  TRY(weights_.ReadRevision());  // Any read brings the era up to date.
  // A node that has yet to be heard may have one that etcd has forgotten.
  if (request.changes.empty()) TRY(catalog_.census.ReadComplete());
  Weights weights = TRY(weights_.Change(request.changes, request.seen, catalog_.census.era()));
  if (!request.changes.empty()) SpreadSettings(catalog_);
  return weights;
}

Result<NoteRetention::Reply> UserService::Serve(const User& /*user*/, const NoteRetention& request) {
  if (!request.asked.empty()) {
    TRY(catalog_.settings.SetRetention(request.asked));
    SpreadSettings(catalog_);
  }
  return catalog_.settings.ReadRetention();
}

Result<SurveyNodes::Reply> UserService::Serve(const User& /*user*/, SurveyNodes /*request*/) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  SurveyNodes::Reply nodes;
  for (std::uint32_t id = 0; id < view->hosts.size(); ++id) {
    nodes.push_back({NodeId{id}, view->live.contains(NodeId{id}), view->inactive.contains(NodeId{id})});
  }
  for (const auto& [node, life] : view->transient) nodes.push_back({node, /*live=*/true});
  const std::vector<NodeId> live = view->ComputingNodes();
  for (std::span<const NodeId> rest = live; !rest.empty();) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesSurveyedAtOnce));
    const auto loads = Errand(catalog_.peers).AskAll(some, ShowLoad());
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (loads[i]) std::ranges::lower_bound(nodes, some[i], {}, &SurveyedNode::id)->load = *loads[i];
    }
    rest = rest.subspan(some.size());
  }
  // It has been removed, or stopped on purpose.
  std::erase_if(nodes, [](const SurveyedNode& node) { return node.draining && !node.live; });
  return nodes;
}

Result<Done> UserService::Serve(const User& user, StopRun request) {
  const StoredEntry before = TRY(FindEntryToChange(catalog_, request.run.id));
  std::vector<NodeId> holders;
  const auto stop = [&](RunEntry& entry) -> Result<bool> {
    if (entry.removed()) return NoSuchRun(ToString(entry.id));
    TRY(CheckMayRead(user, entry));
    if (entry.spec.user != user.name && !IsAdministrator(user)) {
      return Fail(ErrorKind::kBadInput, "run {} is {}'s; only they and the administrator can cancel or remove it",
                  ToString(entry.id), entry.spec.user);
    }
    if (request.run.IsOutdatedBy(entry)) {
      return Fail(ErrorKind::kAbort, "run {} has been restored meanwhile; repeat the command if you still mean it",
                  ToString(entry.id));
    }
    holders = entry.Keepers();
    if (request.remove && IsScratchRun(entry)) {
      TRY(RemoveExcerptOf(entry));
      entry = entry.Tombstone();
      return true;
    }
    if (request.remove) {
      TRY(RemoveExcerptOf(entry));
      entry.binned = catalog_.bin.Removal();
    }
    if (entry.stage != RunStage::kOpen) return request.remove;
    entry.cancelled = true;
    if (entry.status != RunStatus::kQueued) return true;
    entry.EndWithoutResults(RunStatus::kAborted, "cancelled");
    entry.end_time = WallClock();
    return true;
  };
  const StoredEntry after = TRY(catalog_.table.Update(before, stop, UnlessRevoked(user)));
  catalog_.TellLeadOf(after);
  catalog_.peers.Tell(holders, ReviewRun{request.run.id});
  // Or its holders would put it back, if etcd were started over before they had looked.
  if (const Part* results = before.entry.results();
      results != nullptr && IsScratchRun(before.entry) && request.remove) {
    Failures failures;
    SendTombstone(catalog_.peers, after.entry, results->holders, failures);
  }
  return Done();
}

Result<SpreadRemoval::Reply> UserService::Serve(const User& user, SpreadRemoval request) {
  if (!IsAdministrator(user) && !MayRead(user, TRY(catalog_.table.Read(request.run)).entry.spec)) return {};
  return catalog_.bin.TellHoldersOfRemoval(request.run);
}

Result<ListBin::Reply> UserService::Serve(const User& user, ListBin /*request*/) {
  ListBinFrom::Reply some = TRY(Serve(user, ListBinFrom()));
  if (some.next) return Fail(ErrorKind::kBadInput, "there are too many runs for one reply; use a later `tine`");
  return std::move(some.items);
}

Result<ListBinFrom::Reply> UserService::Serve(const User& /*user*/, ListBinFrom request) {
  TRY(catalog_.census.ReadComplete());
  LowestIds<ListBin::Item> items(request.first);
  // A damaged entry of which a holder has a binned copy makes this fail.
  TRY(SearchDespiteDamage(catalog_, {RunQuery::Binned()}, [&](const RunEntry& entry) {
    if (entry.binned && items.Wants(entry.id)) items.Add(entry.id, catalog_.bin.ItemOf(entry));
    return false;
  }));
  return ListBinFrom::Reply{items.Take(), items.next()};
}

Result<Done> UserService::Serve(const User& /*user*/, RestoreRun request) {
  const Result<> restored = catalog_.bin.Restore(request.run);
  if (!restored && restored.error().kind == ErrorKind::kUnavailable && SecureRestored(catalog_, request.run))
    return Done();
  if (restored || restored.error().kind != ErrorKind::kNotFound) return AsDone(restored);
  // A holder may have yet to put it back.
  TRY(FindEntry(catalog_, request.run.id));
  return AsDone(catalog_.bin.Restore(request.run));
}

Result<PurgeRuns::Reply> UserService::Serve(const User& /*user*/, const PurgeRuns& request) {
  const std::vector<RunId> gone = TRY(catalog_.bin.Purge(request.runs));
  // A purge must work where a listing does not. The sweep finds any that this misses.
  for (const RunEntry& replay : FindTransientReplays(catalog_, gone).value_or(std::vector<RunEntry>())) {
    std::ignore = Serve(User{kAdministrator}, StopRun{SeenRun::Of(replay), /*remove=*/true});
  }
  return gone;
}

Result<Done> UserService::Serve(const User& user, const WriteConfig& request) {
  // This fails while etcd is not proved. To remove the nodes that are waited for would then pass for a proof.
  TRY(weights_.Of(user.name));
  return AsDone(configs_.Write(request.config));
}

Result<Done> UserService::Serve(const User& user, const ChangeConfig& request) {
  TRY(weights_.Of(user.name));
  TRY(catalog_.census.ReadComplete());
  return AsDone(configs_.Write(request.config));
}

Result<ListUnheard::Reply> UserService::Serve(const User& user, ListUnheard /*request*/) {
  TRY(weights_.Of(user.name));
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  if (view->live.empty()) return NotJoined();
  const Census census = TRY(catalog_.census.Update(TRY(configs_.Read()), [](Census& /*census*/) {}));
  ListUnheard::Reply unheard{census.unheard, census.unheard};
  std::erase_if(unheard.down, [&](NodeId node) { return view->live.contains(node); });
  return unheard;
}

Result<NodeId> UserService::Serve(const User& /*user*/, RecoverEtcd request) {
  if (!recover_) return CannotRecover();
  return recover_(request.needs_log);
}

Result<etcd::Candidate> UserService::Serve(const User& /*user*/, ShowCandidate /*request*/) {
  if (!describe_) return CannotRecover();
  const health::Verdict disk = catalog_.peers.health().own_disk_verdict();
  if (disk.standing == health::Standing::kFailed) {
    return Fail(ErrorKind::kUnavailable, "{}: {}", ToString(catalog_.peers.self()), disk.reason);
  }
  etcd::Candidate candidate = TRY(describe_());
  // Sooner than it would be accused: it may have just started, and etcd will live on that disk alone.
  constexpr std::chrono::milliseconds kSlowSync{250};
  candidate.has_slow_disk = catalog_.peers.health().disk_wait() >= kSlowSync;
  return candidate;
}

Result<std::uint64_t> UserService::Serve(const User& /*user*/, const CountShortRuns& request) {
  if (catalog_.peers.view()->live.empty()) return NotJoined();
  return CountShort(catalog_, request.absent);
}

Result<CountDuties::Reply> UserService::Serve(const User& /*user*/, CountDuties request) {
  std::ranges::sort(request.nodes);
  const auto is_named = [&](NodeId node) { return std::ranges::binary_search(request.nodes, node); };
  CountDuties::Reply duties;
  // A node that is being drained may keep runs that etcd does not know of yet.
  TRY(catalog_.census.ReadComplete());
  const auto count = [&](const RunEntry& entry) {
    duties.runs_led += entry.stage < RunStage::kSettled && is_named(entry.lead.node);
    const bool logs_there = entry.log && std::ranges::any_of(entry.log->replicas, is_named, &Member::node);
    const bool saves_there = entry.stage == RunStage::kOpen && entry.progress &&
                             (std::ranges::any_of(entry.progress->holders, is_named) ||
                              std::ranges::any_of(entry.progress->pack_holders, is_named));
    duties.runs_held += logs_there || saves_there || std::ranges::any_of(entry.Holders(), is_named);
    return false;
  };
  for (const StoredEntry& damaged : TRY(SearchDespiteDamage(catalog_, {RunQuery::HeldBy{request.nodes}}, count)))
    count(damaged.entry);
  // A steward of an earlier release moves none.
  if (applied_.level() >= kLevelOfCommands) duties.runs_held += TRY(tombstones_.CountUnmovedShards());
  return duties;
}

Result<AssignRuns::Reply> UserService::Serve(const User& /*user*/, AssignRuns request) {
  return AssignOwners(catalog_, applied_.level(), std::move(request));
}

Result<Done> UserService::Serve(const User& user, SaveDiagnosis request) {
  return KeepDiagnosis(catalog_, user, std::move(request));
}

Result<ShowUsage::Reply> UserService::Serve(const User& user, ShowUsage /*request*/) {
  return ReportUsage(catalog_, applied_.config(), user);
}

}  // namespace tine
