#pragma once

#include "cluster/catalog/presence.h"
#include "cluster/node/collector.h"
#include "cluster/node/digest_cache.h"
#include "cluster/node/digester.h"
#include "cluster/node/dispatch.h"
#include "cluster/node/gauge.h"
#include "cluster/node/leads.h"
#include "cluster/node/log_folder.h"
#include "cluster/node/pack_saver.h"
#include "cluster/node/relay_guard.h"
#include "cluster/node/succession.h"
#include "cluster/node/witness.h"

namespace tine {

// Answers the requests of other nodes. Only a repair or a KeepPacks waits for another node, and only for its reads, so
// two busy nodes cannot deadlock.
class PeerService {
 public:
  PeerService(const Catalog& catalog, SharedLogReplica& logs, Leads& leads, Collector& collector, Repairer& repairer,
              const Gauge& gauge, const ConfigRelay& configs, Witness& witness, const etcd::Membership& membership,
              etcd::EraStore& eras, PackSaver& pack_saver, Digester& digester);

  // A Peers::Handler.
  void Handle(PeerRequest request, Rpc::Reply reply);

 private:
  template <Relayable Request>
  void ServeAsker(Request request, Respond<Request> respond);

  static void Serve(Ping /*request*/, const Respond<Ping>& respond) { respond(Done()); }
  void Serve(ReadClock request, const Respond<ReadClock>& respond);
  void Serve(ShowConfig request, const Respond<ShowConfig>& respond) {
    respond(configs_.LaterThan(request.generation));
  }
  void Serve(Vouch request, Respond<Vouch> respond) { witness_.Serve(std::move(request), std::move(respond)); }
  void Serve(ShowLoad request, Respond<ShowLoad> respond);
  void Serve(OfferFiles request, Respond<OfferFiles> respond);
  void Serve(OfferBlobs request, Respond<OfferBlobs> respond);
  void Serve(PutBlobs request, const Respond<PutBlobs>& respond);
  void Serve(GetBlobs request, Respond<GetBlobs> respond);
  void Serve(ListPossessed request, Respond<ListPossessed> respond);
  void Serve(NoteOwners request, Respond<NoteOwners> respond);
  void Serve(KeepRun request, Respond<KeepRun> respond);
  void Serve(KeepPacks request, Respond<KeepPacks> respond);
  void Serve(const PlacePack& request, const Respond<PlacePack>& respond);
  void Serve(const NotePack& request, const Respond<NotePack>& respond);
  void Serve(FlushPacks request, const Respond<FlushPacks>& respond) { respond(pack_saver_.Serve(request)); }
  void Serve(PrepareAbort request, const Respond<PrepareAbort>& respond) {
    respond(leads_.engine().PrepareForAbort(request.run, request.is_first));
  }
  void Serve(MendRuns request, Respond<MendRuns> respond);
  void Serve(CheckCopies request, Respond<CheckCopies> respond);
  void Serve(SearchShard request, Respond<SearchShard> respond);
  void Serve(CollectDigests request, Respond<CollectDigests> respond);
  void Serve(const DigestRun& request, Respond<DigestRun> respond) { digester_.Serve(request, std::move(respond)); }
  void Serve(RecallRun request, Respond<RecallRun> respond);
  void Serve(NoteRemoval request, Respond<NoteRemoval> respond);
  void Serve(SaveTombstone request, Respond<SaveTombstone> respond);
  void Serve(SaveSettings request, Respond<SaveSettings> respond);
  void Serve(MeasureDisk request, Respond<MeasureDisk> respond);
  void Serve(MeasureRoom request, Respond<MeasureRoom> respond);
  void Serve(DropLog request, Respond<DropLog> respond);
  void Serve(ReviewRun request, const Respond<ReviewRun>& respond);
  void Serve(const RepairSoon& request, const Respond<RepairSoon>& respond);
  void Serve(ExtendLog request, Respond<ExtendLog> respond);
  void Serve(SealLog request, Respond<SealLog> respond);
  void Serve(CountLeads /*request*/, const Respond<CountLeads>& respond) { respond(leads_.RunsPerSlot()); }
  void Serve(const DoubtLead& request, const Respond<DoubtLead>& respond);
  void Serve(const TellLead& request, const Respond<TellLead>& respond);
  void Serve(const ReadChain& request, Respond<ReadChain> respond);
  void Serve(const AppendChain& request, Respond<AppendChain> respond);
  void Serve(SampleWorld request, Respond<SampleWorld> respond);
  void Serve(ShowRun request, Respond<ShowRun> respond);
  void Serve(ShowTest request, Respond<ShowTest> respond);
  void Serve(AskOfTest request, Respond<AskOfTest> respond);
  void Serve(LookAtTests request, Respond<LookAtTests> respond);
  void Serve(ObserveRun request, Respond<ObserveRun> respond);
  void Serve(WatchRun request, Respond<WatchRun> respond);

  // See RecallRun::only_if_current.
  Result<> CheckIsCurrent(const RunEntry& held) const;
  // A node may be running twice, as on a cloned host. One process must not vouch for what is on the other's disk.
  Result<> CheckIsCredited(std::span<const Member> credited) const;
  // Before this node is first credited with a copy in an era, it saves that era, so that no other can pass for it. And
  // it finds its registration in etcd, so that no later one can have the same revision. That once, it blocks.
  Result<> EnterEraOf(const RunEntry& entry, std::span<const Member> credited);
  // For a request that may have to read back this much.
  WorkerPool& PoolToProve(std::uint64_t bytes);
  Result<std::shared_ptr<Computation>> ComputationOf(RunId run) const;

  const Catalog& catalog_;
  SharedLogReplica& logs_;
  Leads& leads_;
  Collector& collector_;
  Repairer& repairer_;
  const Gauge& gauge_;
  const ConfigRelay& configs_;
  Witness& witness_;
  const etcd::Membership& membership_;
  etcd::EraStore& eras_;
  PackSaver& pack_saver_;
  Digester& digester_;
  DigestCache digests_{catalog_};
  Presence presence_{catalog_.holdings, catalog_.vault};
  Succession succession_{catalog_, leads_};
  RelayGuard guard_{catalog_, leads_, configs_};

  Mutex mutex_;
  std::pair<etcd::Incarnation, etcd::Era> entered_ GUARDED_BY(mutex_);

  // Apart, so that a read or a log's commit never waits behind a large file, nor repair behind new work.
  WorkerPool reads_;
  WorkerPool writes_;
  WorkerPool long_proofs_;
  WorkerPool uploads_;
  WorkerPool log_writes_;
  WorkerPool repairs_;
  WorkerPool checks_;
  WorkerPool searches_;
  WorkerPool packs_;
  WorkerPool showings_;    // Each may wait for `packs_` on other nodes.
  WorkerPool looks_;       // Each may wait for a test, and `showings_` on other nodes for it.
  WorkerPool collecting_;  // Each may wait for leads' digests.
  WorkerPool guarding_;    // It posts to the others.
};

}  // namespace tine
