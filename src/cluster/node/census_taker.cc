#include "cluster/node/census_taker.h"

#include <spdlog/spdlog.h>

#include "cluster/config/config_table.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// All nodes together ask etcd 40 times a second at most.
constexpr std::chrono::milliseconds kIntervalPerNode = 25ms;
constexpr std::chrono::milliseconds kLeastInterval = 2s;
constexpr std::chrono::milliseconds kAdmissionPollInterval = 200ms;

}  // namespace

CensusTaker::CensusTaker(const Catalog& catalog, etcd::EraStore& eras, const etcd::ProvedStore& proved,
                         ConfigRelay& configs, AskMember ask_member)
    : catalog_(catalog),
      eras_(eras),
      proved_(proved),
      configs_(configs),
      ask_member_(ask_member ? std::move(ask_member) : [] { return etcd::Allegiance(); }),
      thread_(std::bind_front(&CensusTaker::Run, this)) {}

void CensusTaker::Run(const std::stop_token& stop) {
  std::vector<NodeId> unheard;
  const TimeoutScale& scale = catalog_.peers.health().timeout_scale();
  for (std::chrono::milliseconds pause = kLeastInterval; wakeup_.Sleep(scale(pause), stop);) {
    const ClusterConfig cluster = configs_.config();
    pause = std::max<std::chrono::milliseconds>(kLeastInterval, cluster.nodes.size() * kIntervalPerNode);
    const Result<Census> census = Report(cluster, stop);
    if (!census) {
      configs_.AskAround(stop);
      if (!is_introduced()) pause /= 8;  // It is not ready until then.
      continue;
    }
    // Others may be waiting for this node's member.
    if (census->AwaitsMemberOf(catalog_.peers.self()) || put_back_in_ == census->era) pause = kAdmissionPollInterval;
    if (const Result<> saved = eras_.Save(); !saved) spdlog::debug("cannot save the era: {}", saved.error().message);
    // Some may have been set while this node was down.
    if (!has_settings_) has_settings_ = catalog_.settings.Exchange().has_value();
    if (std::exchange(unheard, census->unheard) == census->unheard || eras_.is_first_era()) continue;
    if (const Result<Census> complete = catalog_.census.ReadComplete(); !complete) {
      spdlog::warn("{}", complete.error().message);
    } else {
      spdlog::info("every node has put back its runs, or has been removed");
    }
  }
}

Result<Census> CensusTaker::Report(const ClusterConfig& cluster, const std::stop_token& stop) {
  const NodeId self = catalog_.peers.self();
  // Taken first, so that a proof which came of opening an era is not held for one of the era before.
  const Result<etcd::ProvedStore::Stretch> proved = proved_.Check();
  Census census = TRY(catalog_.census.Update(cluster, [&](Census& latest) {
    const etcd::Allegiance member = ask_member_();
    if (!member.MayServeOtherThan(eras_.cluster())) latest.HearMemberOf(self, member);
  }));
  const etcd::Era era = census.era;
  const bool is_shared = census.unheard.empty() && proved && proved_.Check() && eras_.era() == era;
  // A founder need not wait for that. Its census names no home until all the others have come too.
  const bool is_founder = eras_.is_first_era() && std::ranges::count(census.unheard, self) > 0;
  if (const Result<> saved = catalog_.census.SaveHome(is_shared || is_founder); !saved) {
    spdlog::debug("cannot save which etcd this is: {}", saved.error().message);
  }
  if (std::ranges::count(census.unheard, self) > 0) {
    if (const Result<> done = std::exchange(put_back_in_, {}) == era ? Result<>() : PutBackAll(era); !done) {
      spdlog::warn("cannot put back the runs kept here: {}", done.error().message);
      return std::unexpected(done.error());
    }
    if (!catalog_.census.is_sites() && census.NeedsVoteOf(self, cluster) &&
        !ask_member_().HasVotedIn(eras_.cluster())) {
      put_back_in_ = era;
      return census;
    }
    // Asked afterwards, in case it was lost meanwhile.
    const bool has_kept_all = TRY(catalog_.vault.HasKeptAll());
    // The last founder has the census name its home. Only a proof shows that the others have not left since they came.
    const bool may_be_last = proved || !is_founder || !catalog_.census.is_sites();
    census = TRY(catalog_.census.Hear(cluster, era, self, !has_kept_all, may_be_last, stop));
    if (std::ranges::count(census.unheard, self) > 0) TRY(proved);
    is_enrolled_ = census.era == era && Enrol(era, /*was_counted=*/true);
  } else if (!is_enrolled_) {
    is_enrolled_ = Enrol(era, /*was_counted=*/false).has_value();
  }
  reported_in_ = era;
  return census;
}

// A vault that lacks its mark has lost nothing if its node is new, which only etcd can tell. Otherwise it gets the mark
// once a census has counted the loss: etcd may go back to any earlier time, so no repair makes that harmless.
Result<> CensusTaker::Enrol(etcd::Era era, bool was_counted) {
  const std::string key = "/tine/enrolled/" + ToString(catalog_.peers.self());
  const bool is_new = !TRY(eras_.Read(key));
  if (eras_.era() != era) return Fail(ErrorKind::kUnavailable, "etcd has just gone back");
  if (is_new || was_counted) TRY(catalog_.vault.MarkKeptAll());
  if (is_new) TRY(eras_.Commit({{{key, 0}}, {etcd::Put{key, ""}}}));
  return {};
}

// Many at a time, since no run can be listed or removed until every node has finished.
Result<> CensusTaker::PutBackAll(etcd::Era era) {
  catalog_.holdings.AwaitPins();  // Any later one knows of this era.
  TRY(ConfigTable(eras_, configs_.config()).PutBack());
  TRY(catalog_.settings.Exchange());
  has_settings_ = true;
  TRY(PutBackTombstones());
  const auto put_back = [&](const StoredEntry& read) -> Result<std::optional<RunEntry>> {
    const Result<Holdings::Held> held = catalog_.holdings.Find(read.entry.id);
    // A manifest that is damaged is as lost as one on an emptied disk.
    if (!held && held.error().kind != ErrorKind::kUnavailable) return std::nullopt;
    TRY(CheckEraOf(TRY(held).entry));
    if (std::optional<RunEntry> next = PutBackProposal(catalog_.peers.self(), held->entry, read, era)) return next;
    return Reconcile(held->entry, read, era);
  };
  const std::size_t count = TRY(catalog_.table.UpdateAll(TRY(catalog_.holdings.List()), put_back));
  if (eras_.is_first_era() && count == 0) return {};
  spdlog::info("put back {} runs", count);
  catalog_.AskForRepair();
  return {};
}

Result<> CensusTaker::PutBackTombstones() {
  const auto put_back = [&](const StoredEntry& read) -> Result<std::optional<RunEntry>> {
    if (read.entry.stage == RunStage::kRemoved) return std::nullopt;
    const std::optional<RunEntry> tombstone = TRY(catalog_.tombstones.Load(read.entry.id));
    if (!tombstone) return std::nullopt;
    return Tombstones::PutBack(*tombstone, read.entry, catalog_.census.IsInDoubt(read.entry));
  };
  TRY(catalog_.table.UpdateAll(TRY(catalog_.tombstones.List()), put_back));
  return {};
}

Result<> CensusTaker::AwaitAdmission(etcd::Era era) {
  if (admits_in_ == era) return {};
  for (const Deadline began = After(0s);; Sleep(kAdmissionPollInterval, {})) {
    const ClusterConfig cluster = configs_.config();
    const Census census = TRY(catalog_.census.Update(cluster, [](Census& /*census*/) {}));
    if (census.era != era) return Fail(ErrorKind::kUnavailable, "etcd has just gone back; try again");
    const std::vector<NodeId> awaited = catalog_.census.AwaitedToAdmit(cluster, census);
    if (census.unheard.empty()) admits_in_ = era;
    if (awaited.empty()) return {};
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    const bool are_all_up = std::ranges::all_of(awaited, [&](NodeId node) { return view->live.contains(node); });
    if (Passed(began + (are_all_up ? std::chrono::milliseconds(cluster.lease) : kLeastInterval))) {
      return std::unexpected(catalog_.census.ExplainRefusal(awaited, are_all_up));
    }
  }
}

Result<> CensusTaker::CheckEraOf(const RunEntry& held) {
  if (held.era() <= eras_.era()) return {};
  eras_.Remember(held.era());
  CheckSoon();
  return Fail(ErrorKind::kUnavailable, "run {} is of a later era than this node knew of", ToString(held.id));
}

Result<bool> CensusTaker::DetectLoss(const RunEntry& held) {
  // No holder hears that a run is settled before etcd has it as recorded.
  const StoredEntry current = TRY(catalog_.table.Read(held.id));
  if (held.era() != eras_.era() || (current.revision != 0 && current.entry.stage != RunStage::kOpen)) return false;
  spdlog::warn("run {}: it is settled here, but etcd has forgotten that", ToString(held.id));
  eras_.End(held.era());
  CheckSoon();
  return true;
}

}  // namespace tine
