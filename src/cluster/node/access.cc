#include "cluster/node/access.h"

#include <set>

#include "cluster/config/config_table.h"
#include "net/pool.h"

namespace tine {
namespace {

template <class... Requests>
bool IsAnyOf(const auto& request) {
  return (std::holds_alternative<Requests>(request) || ...);
}

// A user may read, and add blobs that nothing pins. All that pins, seals or leads is between nodes.
// Only what it writes goes to several nodes, since every reply is kept until the last has come.
bool MayRelay(const Relay& relay) {
  if (!std::visit([]<class Request>(const Request&) { return Relayable<Request>; }, relay.request)) return false;
  if (!IsAnyOf<OfferFiles, OfferBlobs, PutBlobs>(relay.request)) return relay.nodes.size() == 1;
  return !relay.nodes.empty() && std::set(relay.nodes.begin(), relay.nodes.end()).size() == relay.nodes.size();
}

bool IsForAnybody(const UserRequest& request) {
  if (const auto* weigh = std::get_if<WeighUsers>(&request)) return weigh->changes.empty();
  if (const auto* retain = std::get_if<NoteRetention>(&request)) return retain->asked.empty();
  const bool tells_of_no_run = IsAnyOf<PlaceFile, ReadEra, ReadConfig, ReadWeightsRevision, SurveyNodes, ListUnheard,
                                       CountShortRuns, CountDuties, ListTransients>(request);
  return tells_of_no_run || IsAnyOf<Relay, SubmitRun, FindRun, SearchForRun, ListRuns, ListRunsFrom, StopRun,
                                    SpreadRemoval, ShowUsage, SaveDiagnosis, ReadDigests>(request);
}

std::string_view DeedOf(const UserRequest& request) {
  if (IsAnyOf<ListBin, ListBinFrom, RestoreRun, PurgeRuns>(request)) return "use the bin";
  if (IsAnyOf<RecoverEtcd, ShowCandidate>(request)) return "recover the cluster";
  if (IsAnyOf<WeighUsers>(request)) return "change weights";
  return IsAnyOf<AssignRuns>(request) ? "assign runs" : "change the cluster";
}

}  // namespace

Result<> CheckMayAsk(const User& user, const UserRequest& request) {
  if (const auto* relay = std::get_if<Relay>(&request); relay != nullptr && !MayRelay(*relay)) {
    return Fail(ErrorKind::kBadInput, "a user may not make that request");
  }
  if (Pool::Of(user)) {
    if (IsAnyOf<ReportTransient, FindHolders, ReadConfig>(request)) return {};
    return Fail(ErrorKind::kBadInput, "that folder is a pool's, for `tine node --transient`; name a user's");
  }
  if (IsAdministrator(user) || IsForAnybody(request)) return {};
  return Fail(ErrorKind::kBadInput, "only the administrator can {}; ask them, or use the cluster's own folder",
              DeedOf(request));
}

RunTable::Guard UnlessRevoked(const User& user) {
  if (IsAdministrator(user)) return {};
  return [user](etcd::KeyValueStore& store) -> Result<etcd::Unchanged> {
    const etcd::Entry found = TRY(store.Read(etcd::kConfigKey)).value_or(etcd::Entry());
    const std::optional<ClusterConfig> config = ConfigTable::Parse(found.value);
    if (config && IsRevoked(user, config->revocations)) return CredentialRevoked();
    return etcd::Unchanged{etcd::kConfigKey, found.modified};
  };
}

void SignAs(const User& user, UserRequest& request) {
  const Asker asker = IsAdministrator(user) ? Asker() : user;
  if (auto* list = std::get_if<ListRunsFrom>(&request)) list->only.reader = asker;
  auto* relay = std::get_if<Relay>(&request);
  if (relay == nullptr) return;
  const auto sign = [&]<class Request>(Request& passed_on) {
    if constexpr (Relayable<Request>) passed_on.asker = asker;
  };
  std::visit(sign, relay->request);
  auto* watch = std::get_if<WatchRun>(&relay->request);
  if (watch != nullptr && watch->attendant) watch->attendant = user.name;
}

}  // namespace tine
