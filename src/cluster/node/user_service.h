#pragma once

#include <map>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "cluster/config/config_table.h"
#include "cluster/etcd/queued_request.h"
#include "cluster/node/catalog.h"
#include "cluster/node/config_relay.h"
#include "cluster/node/digest_cache.h"
#include "cluster/node/run_finder.h"
#include "cluster/node/tombstone_mover.h"
#include "cluster/node/transient_registry.h"
#include "net/tls_transport.h"

namespace tine {

// Answers clients. It remembers nothing of them, so a client may take any request to any node.
class UserService {
 public:
  using Recover = std::function<Result<NodeId>(bool needs_log)>;  // See RecoverEtcd.
  using Describe = std::function<Result<etcd::Candidate>()>;      // See ShowCandidate.
  using Admit = std::function<Result<>(etcd::Era)>;               // Fails while no run may be accepted in that era.

  UserService(const Catalog& catalog, WeightTable& weights, ConfigTable& configs, ConfigRelay& applied,
              TombstoneMover& tombstones, TransientRegistry& transients, Recover recover, Describe describe,
              Admit admit);

  // Call it before any request comes. `check` is asked before each new run is stored.
  using CheckRoom = std::function<Result<>()>;
  void LimitSubmissions(CheckRoom check) { check_room_ = std::move(check); }

  // For TlsTransport::ServeClients.
  void Handle(const ClientRequest& client);
  // A node that has been away first asks the others, so this may block.
  Result<> CheckNotRevoked(const User& user);

 private:
  struct Reader {
    ClientRequest client;
    std::optional<ListRunsFrom> request;  // Nothing for a ListRuns.
    Deadline arrival = etcd::QueuedRequest::Now();
  };

  // By the configuration that this node has applied.
  Result<> CheckIsAdmitted(const User& user) const;
  void Answer(const ClientRequest& client);
  void PassOn(const Relay& relay, const Respond<Relay>& respond);
  void AwaitListing(Reader reader);
  std::vector<Reader> TakeReaders(const std::string& last_user);
  void List();

  Result<std::vector<Member>> Serve(const User& user, const PlaceFile& request);
  Result<etcd::Era> Serve(const User& user, ReadEra request);
  Result<RunEntry> Serve(const User& user, SubmitRun request);
  Result<RunEntry> Serve(const User& user, FindRun request, Search search = Search::kLikelyHolders);
  Result<RunEntry> Serve(const User& user, SearchForRun request);
  Result<SurveyNodes::Reply> Serve(const User& user, SurveyNodes request);
  Result<Done> Serve(const User& user, StopRun request);
  Result<SpreadRemoval::Reply> Serve(const User& user, SpreadRemoval request);
  Result<ListBin::Reply> Serve(const User& user, ListBin request);
  Result<ListBinFrom::Reply> Serve(const User& user, ListBinFrom request);
  Result<Done> Serve(const User& user, RestoreRun request);
  Result<PurgeRuns::Reply> Serve(const User& user, const PurgeRuns& request);
  Result<etcd::Revision> Serve(const User& user, ReadWeightsRevision request);
  Result<Weights> Serve(const User& user, const WeighUsers& request);
  Result<NoteRetention::Reply> Serve(const User& user, const NoteRetention& request);
  Result<ClusterConfig> Serve(const User& /*user*/, ReadConfig /*request*/) { return configs_.Read(); }
  Result<Done> Serve(const User& user, const WriteConfig& request);
  Result<Done> Serve(const User& user, const ChangeConfig& request);
  Result<ListUnheard::Reply> Serve(const User& user, ListUnheard request);
  Result<NodeId> Serve(const User& user, RecoverEtcd request);
  Result<etcd::Candidate> Serve(const User& user, ShowCandidate request);
  Result<std::uint64_t> Serve(const User& user, const CountShortRuns& request);
  Result<CountDuties::Reply> Serve(const User& user, CountDuties request);
  Result<AssignRuns::Reply> Serve(const User& user, AssignRuns request);
  Result<ShowUsage::Reply> Serve(const User& user, ShowUsage request);
  Result<Done> Serve(const User& user, SaveDiagnosis request);
  Result<ReportTransient::Reply> Serve(const User& user, ReportTransient request) {
    return transients_.Serve(user, std::move(request));
  }
  Result<FindHolders::Reply> Serve(const User& /*user*/, FindHolders request) {
    return catalog_.FindHolders(request.run);
  }
  Result<etcd::Transients> Serve(const User& /*user*/, ListTransients /*request*/) { return transients_.transients(); }
  Result<Digests> Serve(const User& user, const ReadDigests& request) {
    return ReadDigestsFor(catalog_, user, request.runs);
  }

  Result<> NameExcerpt(const User& user, const SubmitRun& request);
  Result<> RemoveExcerptOf(const RunEntry& entry);
  StoredEntry Assign(const StoredEntry& stored);

  const Catalog& catalog_;
  WeightTable& weights_;
  ConfigTable& configs_;
  ConfigRelay& applied_;
  TombstoneMover& tombstones_;
  TransientRegistry& transients_;
  const Recover recover_;
  const Describe describe_;
  const Admit admit_;
  CheckRoom check_room_;
  Mutex mutex_;
  std::map<etcd::Era, Deadline> first_era_waits_ GUARDED_BY(mutex_);
  std::vector<Reader> readers_ GUARDED_BY(mutex_);
  bool is_listing_ GUARDED_BY(mutex_) = false;
  WorkerPool workers_;
  WorkerPool lister_{1};
  WorkerPool catching_up_;  // Requests that wait for the configuration. It posts to the others.
};

}  // namespace tine
