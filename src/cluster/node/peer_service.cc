#include "cluster/node/peer_service.h"

#include "cluster/node/mend.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxQueued = 4096;
constexpr std::uint64_t kMostQuickProofBytes = 64 << 20;
constexpr std::size_t kMaxQueuedUploads = 16;  // Each holds a few MiB.
// All that each shard's steward and one deputy may send.
constexpr std::size_t kMaxQueuedRepairs = 2 * RunTable::kShards * RepairQueue::kMessagesPerHolder;

// By a lead that has not heard that etcd has gone back. This node may have told the census that it knows of no such
// result, so the run may be given up, and no client must be told otherwise.
Result<> CheckIsNotSettledLate(const Catalog& catalog, const RunEntry& offered) {
  if (offered.stage != RunStage::kSettled || offered.era() >= catalog.census.era()) return {};
  const Result<Holdings::Held> held = catalog.holdings.Find(offered.id);
  if (held && held->entry.stage == RunStage::kSettled) return {};
  return Fail(ErrorKind::kUnavailable, "etcd has gone back since the run was recorded");
}

template <class Request>
void PassOn(Peers& peers, NodeId node, const Request& request, const Respond<Request>& respond) {
  if (std::to_underlying(node) >= peers.view()->hosts.size()) {
    return respond(Fail(ErrorKind::kUnavailable, "this node does not know of {}", ToString(node)));
  }
  peers.Scatter({&node, 1}, request, [respond](const std::vector<Bytes>& replies) {
    respond(DecodeReply<typename Request::Reply>(replies[0]));
  });
}

}  // namespace

PeerService::PeerService(const Catalog& catalog, SharedLogReplica& logs, Leads& leads, Collector& collector,
                         Repairer& repairer, const Gauge& gauge, const ConfigRelay& configs, Witness& witness,
                         const etcd::Membership& membership, etcd::EraStore& eras, PackSaver& pack_saver,
                         Digester& digester)
    : catalog_(catalog),
      logs_(logs),
      leads_(leads),
      collector_(collector),
      repairer_(repairer),
      gauge_(gauge),
      configs_(configs),
      witness_(witness),
      membership_(membership),
      eras_(eras),
      pack_saver_(pack_saver),
      digester_(digester),
      reads_(4, kMaxQueued),
      writes_(8, kMaxQueued),
      long_proofs_(64, kMaxQueued),  // Most of them wait for a reading that they share.
      uploads_(4, kMaxQueuedUploads),
      log_writes_(1, kMaxQueued),
      repairs_(4, kMaxQueuedRepairs),
      checks_(1, kMaxQueued),
      searches_(64, kMaxQueued),  // Most of them share a reading of etcd.
      packs_(16, kMaxQueued),
      showings_(32, kMaxQueued),
      looks_(16, kMaxQueued),
      collecting_(256, kMaxQueued),  // Each reader may wait for seconds, for the digest of a run that has just begun.
      guarding_(4, kMaxQueued) {}

template <Relayable Request>
void PeerService::ServeAsker(Request request, Respond<Request> respond) {
  auto serve = [this, request = std::move(request), respond]() mutable {
    const Result<> admitted = guard_.Admit(request, respond);
    admitted ? this->Serve(std::move(request), std::move(respond)) : respond(std::unexpected(admitted.error()));
  };
  if (!RelayGuard::kBlocks<Request>) return serve();
  if (!guarding_.Post(std::move(serve))) respond(NodeOverloaded());
}

void PeerService::Handle(PeerRequest request, Rpc::Reply reply) {
  Dispatch(std::move(request), std::move(reply), [this]<class Request>(Request typed, Respond<Request> respond) {
    if constexpr (Relayable<Request>) {
      if (typed.asker) return ServeAsker(std::move(typed), std::move(respond));
    }
    this->Serve(std::move(typed), std::move(respond));
  });
}

void PeerService::Serve(ReadClock /*request*/, const Respond<ReadClock>& respond) {
  respond(ReadClock::Reply{WallClock(), catalog_.bin.retention()});
}

void PeerService::Serve(ShowLoad /*request*/, Respond<ShowLoad> respond) {
  RespondFrom(reads_, std::move(respond), [this] { return gauge_.Read(); });
}

void PeerService::Serve(MeasureDisk /*request*/, Respond<MeasureDisk> respond) {
  RespondFrom(reads_, std::move(respond), [this] { return catalog_.vault.DiskBytes(); });
}

void PeerService::Serve(MeasureRoom request, Respond<MeasureRoom> respond) {
  RespondFrom(reads_, std::move(respond),
              [this, request] { return catalog_.holdings.RoomFor(request.wanted_bytes, After(0s)); });
}

void PeerService::Serve(OfferFiles request, Respond<OfferFiles> respond) {
  std::uint64_t bytes = 0;
  for (const FileRef& file : request.files) bytes += file.size;
  const bool is_expected = request.asker.has_value();  // By the guard, with those that it has taken out.
  RespondFrom(PoolToProve(bytes), std::move(respond), [this, is_expected, files = std::move(request.files)] {
    if (!is_expected) catalog_.holdings.Expect(files, After(0s));
    return catalog_.holdings.Lacking(files);
  });
}

void PeerService::Serve(OfferBlobs request, Respond<OfferBlobs> respond) {
  RespondFrom(reads_, std::move(respond), [this, hashes = std::move(request.hashes)]() mutable {
    std::erase_if(hashes, [&](const Hash& hash) { return catalog_.vault.Contains(hash).value_or(false); });
    return std::move(hashes);
  });
}

void PeerService::Serve(PutBlobs request, const Respond<PutBlobs>& respond) {
  const bool posted = uploads_.Post([this, respond, blobs = std::move(request.blobs)] {
    const Result<> put = catalog_.holdings.Put(blobs);
    respond(put ? Result<bool>(true) : std::unexpected(put.error()));
  });
  if (!posted) respond(false);
}

void PeerService::Serve(GetBlobs request, Respond<GetBlobs> respond) {
  if (const auto holder = std::exchange(request.holder, std::nullopt))
    return PassOn(catalog_.peers, *holder, request, respond);
  RespondFrom(reads_, std::move(respond), [this, hashes = std::move(request.hashes)]() -> Result<std::vector<Bytes>> {
    std::vector<Bytes> blobs;
    for (const Hash& hash : hashes) {
      const Result<Blob> blob = catalog_.vault.Get({hash});
      if (blob) blobs.push_back(ToBytes(blob->bytes()));
      if (!blob && blob.error().kind == ErrorKind::kUnavailable) return std::unexpected(blob.error());
    }
    return blobs;
  });
}

void PeerService::Serve(ListPossessed request, Respond<ListPossessed> respond) {
  RespondFrom(guarding_, std::move(respond), [this, request = std::move(request)] { return guard_.Serve(request); });
}

void PeerService::Serve(NoteOwners request, Respond<NoteOwners> respond) {
  RespondFrom(writes_, std::move(respond),
              [this, request = std::move(request)] { return AsDone(guard_.Serve(request)); });
}

void PeerService::Serve(KeepRun request, Respond<KeepRun> respond) {
  if (const Result<> own = CheckIsCredited(request.credited); !own) return respond(std::unexpected(own.error()));
  std::uint64_t bytes = 0;
  for (const Part& part : request.entry.parts) bytes += part.bytes();
  RespondFrom(
      PoolToProve(bytes), std::move(respond), [this, request = std::move(request)]() -> Result<std::vector<FileRef>> {
        const RunEntry& entry = request.entry;
        TRY(EnterEraOf(entry, request.credited));
        if (entry.stage == RunStage::kOpen) collector_.Renew(entry.id);
        Result<std::vector<FileRef>> lacking =
            catalog_.holdings.Keep(entry, [&] { return CheckIsNotSettledLate(catalog_, entry); }, request.left_parts);
        if (!lacking && lacking.error().kind == ErrorKind::kCancelled) collector_.Hint(entry.id);
        return lacking;
      });
}

void PeerService::Serve(KeepPacks request, Respond<KeepPacks> respond) {
  if (const Result<> own = CheckIsCredited(request.credited); !own) return respond(std::unexpected(own.error()));
  RespondFrom(packs_, std::move(respond), [this, request = std::move(request)]() -> Result<KeepPacks::Reply> {
    TRY(EnterEraOf(request.entry, request.credited));
    collector_.Renew(request.entry.id);
    return KeepPacksHere(catalog_, request);
  });
}

void PeerService::Serve(const PlacePack& request, const Respond<PlacePack>& respond) {
  respond([&]() -> Result<PlacePack::Reply> {
    const std::shared_ptr<Lead> lead = TRY(leads_.Find(request.run));
    const std::shared_ptr<Computation> computation = TRY(lead->computation());
    PlacePack::Reply place = TRY(computation->packs().Place(request));
    place.entry = computation->entry();
    return place;
  }());
}

void PeerService::Serve(const NotePack& request, const Respond<NotePack>& respond) {
  const auto computation = ComputationOf(request.run);
  if (!computation) return respond(std::unexpected(computation.error()));
  const Account::Scope scope((*computation)->run().account());
  (*computation)->packs().Add(request.contents, request.holders);
  respond(Done());
}

void PeerService::Serve(MendRuns request, Respond<MendRuns> respond) {
  for (const MendRuns::Run& run : request.runs) {
    if (const Result<> own = CheckIsCredited(run.credited); !own) return respond(std::unexpected(own.error()));
  }
  RespondFrom(repairs_, std::move(respond), [this, request = std::move(request)]() -> Result<MendRuns::Reply> {
    for (const MendRuns::Run& run : request.runs) TRY(EnterEraOf(run.entry, run.credited));
    return Mend(catalog_, request, {});
  });
}

void PeerService::Serve(CheckCopies request, Respond<CheckCopies> respond) {
  if (const Result<> own = CheckIsCredited({&request.holder, 1}); !own) return respond(std::unexpected(own.error()));
  RespondFrom(checks_, std::move(respond), [this, request = std::move(request)] { return presence_.Check(request); });
}

void PeerService::Serve(SearchShard request, Respond<SearchShard> respond) {
  RespondFrom(searches_, std::move(respond), [this, request = std::move(request), asked = After(0s)] {
    return catalog_.indexer.Of(request.shard % RunTable::kShards)->Search(request, *catalog_.peers.view(), asked);
  });
}

void PeerService::Serve(CollectDigests request, Respond<CollectDigests> respond) {
  RespondFrom(collecting_, std::move(respond),
              [this, request = std::move(request)] { return digests_.Collect(request); });
}

void PeerService::Serve(RecallRun request, Respond<RecallRun> respond) {
  RespondFrom(reads_, std::move(respond), [this, request]() -> Result<RunEntry> {
    Result<Holdings::Held> held = catalog_.holdings.Find(request.run);
    if (held && held->entry.stage != RunStage::kSettled && !request.or_unsettled)
      held = NoSuchRun(ToString(request.run));
    if (held && request.only_if_current) TRY(CheckIsCurrent(held->entry));
    const std::optional<RunEntry> tombstone =
        request.or_tombstone ? catalog_.tombstones.Load(request.run).value_or(std::nullopt) : std::nullopt;
    if (tombstone && (!held || Tombstones::Outranks(*tombstone, held->entry))) return *tombstone;
    return TRY(std::move(held)).entry;
  });
}

void PeerService::Serve(NoteRemoval request, Respond<NoteRemoval> respond) {
  RespondFrom(writes_, std::move(respond),
              [this, stored = std::move(request.stored)] { return AsDone(catalog_.holdings.NoteRemoval(stored)); });
}

void PeerService::Serve(SaveTombstone request, Respond<SaveTombstone> respond) {
  RespondFrom(writes_, std::move(respond),
              [this, entry = std::move(request.entry)] { return AsDone(catalog_.tombstones.SaveIfLater(entry)); });
}

void PeerService::Serve(SaveSettings /*request*/, Respond<SaveSettings> respond) {
  RespondFrom(writes_, std::move(respond), [this] { return AsDone(catalog_.settings.Exchange()); });
}

void PeerService::Serve(ReviewRun request, const Respond<ReviewRun>& respond) {
  collector_.Hint(request.run);
  respond(Done());
}

void PeerService::Serve(const RepairSoon& request, const Respond<RepairSoon>& respond) {
  if (request.stand_in_for) repairer_.StandIn(*request.stand_in_for % RunTable::kShards);
  repairer_.OnViewChanged();
  respond(Done());
}

void PeerService::Serve(ExtendLog request, Respond<ExtendLog> respond) {
  // Or a first write that comes again, after the disk has been emptied, would make a short copy that passes for whole.
  if (const auto own = membership_.registration();
      request.offset == 0 &&
      !(own && std::ranges::count(request.replicas, Member{catalog_.peers.self(), own->incarnation}) > 0)) {
    return respond(Fail(ErrorKind::kUnavailable, "{} has registered afresh", ToString(catalog_.peers.self())));
  }
  RespondFrom(log_writes_, std::move(respond), [this, request = std::move(request)] {
    return AsDone(
        logs_.With([&](LogReplica& logs) { return logs.Extend(request.name, request.offset, request.bytes); }));
  });
}

void PeerService::Serve(SealLog request, Respond<SealLog> respond) {
  if (const auto replica = std::exchange(request.replica, std::nullopt))
    return PassOn(catalog_.peers, *replica, request, respond);
  RespondFrom(log_writes_, std::move(respond), [this, request] {
    return logs_.With([&](LogReplica& logs) { return logs.Seal(request.name, request.offset); });
  });
}

void PeerService::Serve(DropLog request, Respond<DropLog> respond) {
  RespondFrom(log_writes_, std::move(respond), [this, request] {
    logs_.With([&](LogReplica& logs) { logs.Remove(request.name); });
    return Done();
  });
}

void PeerService::Serve(const DoubtLead& request, const Respond<DoubtLead>& respond) {
  succession_.Consider(request);
  respond(Done());
}

void PeerService::Serve(const TellLead& request, const Respond<TellLead>& respond) {
  leads_.Learn(request.stored);
  respond(Done());
}

void PeerService::Serve(const ReadChain& request, Respond<ReadChain> respond) {
  const auto computation = ComputationOf(request.run);
  if (!computation) return respond(std::unexpected(computation.error()));
  (*computation)->log().Read(request, std::move(respond));
}

void PeerService::Serve(const AppendChain& request, Respond<AppendChain> respond) {
  const auto computation = ComputationOf(request.run);
  if (!computation) return respond(std::unexpected(computation.error()));
  const Account::Scope scope((*computation)->run().account());
  (*computation)->log().Append(request, std::move(respond));
}

void PeerService::Serve(SampleWorld request, Respond<SampleWorld> respond) {
  const auto lead = leads_.Find(request.run);
  if (!lead) return respond(std::unexpected(lead.error()));
  (*lead)->Sample(std::move(request), std::move(respond));
}

void PeerService::Serve(ShowRun request, Respond<ShowRun> respond) {
  RespondFrom(showings_, std::move(respond),
              [this, run = request.run]() -> Result<RunRecord> { return TRY(leads_.Find(run))->Show(); });
}

void PeerService::Serve(ShowTest request, Respond<ShowTest> respond) {
  RespondFrom(showings_, std::move(respond), [this, request]() -> Result<ShowTest::Reply> {
    return TRY(leads_.Find(request.run))->ShowTestLogs(request.number);
  });
}

void PeerService::Serve(AskOfTest request, Respond<AskOfTest> respond) {
  RespondFrom(showings_, std::move(respond), [this, request = std::move(request)]() -> Result<TestReply> {
    return TRY(ComputationOf(request.run))->Serve(request.request);
  });
}

void PeerService::Serve(LookAtTests request, Respond<LookAtTests> respond) {
  RespondFrom(looks_, std::move(respond), [this, request = std::move(request)] {
    return leads_.engine().LookAtTests(request.run, request.only, request.look);
  });
}

void PeerService::Serve(ObserveRun request, Respond<ObserveRun> respond) {
  RespondFrom(showings_, std::move(respond),
              [this, run = request.run]() -> Result<Activity> { return TRY(leads_.Find(run))->Observe(); });
}

void PeerService::Serve(WatchRun request, Respond<WatchRun> respond) {
  const auto lead = leads_.Find(request.run);
  if (!lead) return respond(std::unexpected(lead.error()));
  (*lead)->Watch(std::move(request), std::move(respond));
}

Result<> PeerService::CheckIsCurrent(const RunEntry& held) const {
  const NodeId self = catalog_.peers.self();
  const std::optional<etcd::Registration> own = membership_.registration();
  const auto is_from_this_life = [&](const Part& part) {
    return own && std::ranges::count(part.holders, Member{self, own->incarnation}) > 0;
  };
  if (collector_.has_reviewed_all() || std::ranges::any_of(held.parts, is_from_this_life)) return {};
  return Fail(ErrorKind::kUnavailable, ErrorCode::kNotCaughtUp,
              "the cluster cannot tell who may read run {}: {} has heard of it from neither etcd nor another holder "
              "since it started, so it gives it only to the administrator; have more nodes started",
              ToString(held.id), ToString(self));
}

Result<> PeerService::CheckIsCredited(std::span<const Member> credited) const {
  const NodeId self = catalog_.peers.self();
  const auto named = std::ranges::find(credited, self, &Member::node);
  const std::optional<etcd::Registration> own = membership_.registration();
  if (named == credited.end() || (own && own->incarnation == named->incarnation)) return {};
  return Fail(ErrorKind::kUnavailable, "{} has registered afresh, or is running twice", ToString(self));
}

Result<> PeerService::EnterEraOf(const RunEntry& entry, std::span<const Member> credited) {
  const NodeId self = catalog_.peers.self();
  const auto named = std::ranges::find(credited, self, &Member::node);
  if (named == credited.end()) return {};
  if (const MutexLock lock(mutex_); entered_.first == named->incarnation && entered_.second >= entry.era()) return {};
  const bool has_read_era = eras_.Commit({}).has_value();
  const etcd::Era era = eras_.era();
  if (!has_read_era || !membership_.IsRegisteredAs(named->incarnation).value_or(false)) {
    return Fail(ErrorKind::kUnavailable, "{} cannot find its registration in etcd", ToString(self));
  }
  std::ignore = eras_.Save();  // If the disk refuses this, it refuses the copy.
  const MutexLock lock(mutex_);
  entered_ = {named->incarnation, era};
  return {};
}

WorkerPool& PeerService::PoolToProve(std::uint64_t bytes) {
  return bytes > kMostQuickProofBytes ? long_proofs_ : writes_;
}

Result<std::shared_ptr<Computation>> PeerService::ComputationOf(RunId run) const {
  return TRY(leads_.Find(run))->computation();
}

}  // namespace tine
