#pragma once

#include "cluster/catalog/known_blobs.h"
#include "cluster/node/config_relay.h"
#include "cluster/node/leads.h"

namespace tine {

// Stands between the PeerService and each request that has an Asker. It goes by this node's own copy of a run's entry,
// so it needs no etcd. A Relayable request that has no Admit here does not compile. Thread-safe.
class RelayGuard {
 public:
  RelayGuard(const Catalog& catalog, const Leads& leads, const ConfigRelay& configs);

  // Whether its Admit may wait for the disk.
  template <class Request>
  static constexpr bool kBlocks =
      std::is_same_v<Request, OfferFiles> || std::is_same_v<Request, OfferBlobs> || std::is_same_v<Request, GetBlobs>;

  // Each fails, or narrows the request and amends its reply to what the asker may know.
  Result<> Admit(OfferFiles& request, Respond<OfferFiles>& respond);
  Result<> Admit(OfferBlobs& request, Respond<OfferBlobs>& respond);
  Result<> Admit(const PutBlobs& request, const Respond<PutBlobs>& respond);
  Result<> Admit(GetBlobs& request, const Respond<GetBlobs>& respond);
  Result<> Admit(const ShowRun& request, Respond<ShowRun>& respond);
  Result<> Admit(const ShowTest& request, Respond<ShowTest>& respond);
  Result<> Admit(AskOfTest& request, const Respond<AskOfTest>& respond) const;
  Result<> Admit(const ObserveRun& request, const Respond<ObserveRun>& respond) const;
  Result<> Admit(const WatchRun& request, const Respond<WatchRun>& respond) const;

  // These may wait for the disk.
  ListPossessed::Reply Serve(const ListPossessed& request);
  Result<> Serve(const NoteOwners& request);

 private:
  Result<> CheckMayFollow(const User& user, RunId run) const;
  // What this node keeps of the run, smallest first; or nothing, if the user may not read it.
  Result<std::vector<FileRef>> ReadableFiles(const User& user, RunId run) const;

  const Catalog& catalog_;
  const Leads& leads_;
  const ConfigRelay& configs_;
  KnownBlobs known_;
};

}  // namespace tine
