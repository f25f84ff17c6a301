#include "cluster/node/witness.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/threads.h"
#include "cluster/config/config_table.h"
#include "cluster/config/plan.h"
#include "cluster/node/dispatch.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Vouch::Standing;

constexpr auto kIdleInterval = 1s;
constexpr std::chrono::milliseconds kFirstPause = 25ms;
constexpr std::chrono::milliseconds kLongestPause = 2s;
constexpr std::size_t kNodesAskedAtOnce = 8;
// After etcd has restarted, every node needs a proof. Only the first few ask all the others, and the rest ask them.
constexpr std::size_t kCanvassers = 3;
constexpr auto kTimeToPassOn = 2s;
constexpr auto kTimeToTakeCopies = 10s;             // For a node that has just reached etcd to be seen as live.
constexpr std::size_t kMostSearchesForStrays = 16;  // After a restore, thousands of runs may be behind.
constexpr std::size_t kAnswerThreads = 4;
constexpr std::size_t kMaxQueued = 1024;

std::string NonceKey(NodeId asker) { return "/tine/asking/" + ToString(asker); }

// Whether `held` is an import that etcd lacks, or an answer that the present lead has proposed on top of `current`; and
// `self` has its files.
bool IsNextWrite(NodeId self, const RunEntry& held, const StoredEntry& current) {
  if (!IsProposalKeptBy(self, held)) return false;
  if (current.revision == 0) return held.version == RunEntry::FirstVersionOf(held.era());
  return current.entry.stage == RunStage::kOpen && held.version == current.entry.version + 1 &&
         held.lead == current.entry.lead;
}

// Whether a proposal builds on a write that etcd lacks. An import builds on nothing.
bool IsAheadOf(const RunEntry& held, const RunEntry& entry) {
  if (held.version == RunEntry::FirstVersionOf(held.era())) return false;
  const bool could_be_next = entry.stage == RunStage::kOpen || entry.HasResultsOf(held);
  return held.version > entry.version + (could_be_next ? 1 : 0);
}

// One that is missing or damaged has no version, and one that was imported since has a later restore time.
bool IsFromBeforePurge(const RunEntry& entry, const RunEntry& tombstone) {
  return entry.version > 0 && entry.version < tombstone.version && entry.stage != RunStage::kRemoved &&
         entry.restore_time <= tombstone.restore_time;
}

std::unexpected<Error> WaitsFor(std::span<const NodeId> nodes, bool etcd_is_sites) {
  return Fail(ErrorKind::kUnavailable,
              "no node has been in touch with it all along, so it waits for {} to say which runs they keep; start "
              "them{}, or go on without proof by `tine cluster recover`",
              NameNodes(nodes), etcd_is_sites ? " on this same etcd" : "");
}

}  // namespace

Result<> CheckIsLatest(etcd::KeyValueStore& bare, const ClusterConfig& cluster) {
  const auto latest = ConfigTable::Parse(TRY(bare.Read(etcd::kConfigKey)).value_or(etcd::Entry()).value);
  if (!latest || latest->id != cluster.id || latest->generation <= cluster.generation) return {};
  return Fail(ErrorKind::kUnavailable, "this node has yet to take up a change of the cluster");
}

Witness::Witness(const Catalog& catalog, etcd::KeyValueStore& bare, etcd::EraStore& eras, etcd::ProvedStore& store,
                 const ConfigRelay& configs, bool etcd_is_sites)
    : catalog_(catalog),
      bare_(bare),
      eras_(eras),
      store_(store),
      configs_(configs),
      etcd_is_sites_(etcd_is_sites),
      answers_(kAnswerThreads, kMaxQueued),
      thread_(std::bind_front(&Witness::Run, this)) {}

void Witness::Run(const std::stop_token& stop) {
  while (store_.refusals().Sleep(kIdleInterval, stop)) {
    std::string reported;
    for (auto pause = kFirstPause; !store_.Check();) {
      // The time without a quorum is not the witnesses' delay, and must not make this node slow to ask them.
      const Result<Stretch> stretch = Touch();
      const Result<> proved =
          stretch ? SeekProof(*stretch, /*is_late=*/pause == kLongestPause, stop) : std::unexpected(stretch.error());
      pause = stretch ? std::min(2 * pause, kLongestPause) : kFirstPause;
      if (proved) continue;
      store_.OnNotProved(proved.error().message);
      if (pause == kLongestPause && std::exchange(reported, proved.error().message) != proved.error().message) {
        spdlog::warn("cannot tell whether etcd has forgotten any run: {}", reported);
      }
      if (!offers_.Sleep(pause, stop)) return;
    }
  }
}

Result<> Witness::SeekProof(Stretch stretch, bool is_late, const std::stop_token& stop) {
  const ClusterConfig cluster = configs_.config();
  TRY(CheckIsLatest(bare_, cluster));
  const std::vector<NodeId> witnesses = etcd_is_sites_ ? cluster.AllNodes() : WitnessesOf(cluster);
  std::optional<std::vector<NodeId>> unheard;
  if (!witnesses.empty()) {
    TRY(Introduce(stretch));
    unheard = Canvass(stretch, cluster, witnesses, is_late, stop);
  }
  bool has_compared = false;
  {
    const MutexLock lock(mutex_);
    unheard_ = unheard.value_or(std::vector<NodeId>());
    has_compared = compared_in_ == stretch;
    if (unheard) refused_in_ = stretch;
  }
  if (!unheard) {
    store_.OnProved(stretch);
    return {};
  }
  if (has_compared) return WaitsFor(*unheard, etcd_is_sites_);
  TRY(CompareVaultWithEtcd(stop));
  const MutexLock lock(mutex_);
  compared_in_ = stretch;
  return {};
}

// Not through the EraStore, to which any write would hide that later ones have been lost.
Result<> Witness::Introduce(Stretch stretch) {
  if (std::exchange(introduced_in_, stretch) != stretch) {
    copies_due_.reset();
    std::random_device entropy;
    request_ = {catalog_.peers.self(), std::to_string(std::uniform_int_distribution<std::uint64_t>()(entropy))};
  }
  const std::string key = NonceKey(request_.asker);
  const etcd::Entry found = TRY(bare_.Read(key)).value_or(etcd::Entry());
  if (found.value != request_.nonce) TRY(bare_.Commit({{{key, found.modified}}, {etcd::Put{key, request_.nonce}}}));
  return {};
}

std::optional<std::vector<NodeId>> Witness::Canvass(Stretch stretch, const ClusterConfig& cluster,
                                                    std::vector<NodeId> nodes, bool is_late,
                                                    const std::stop_token& stop) {
  nodes = catalog_.peers.view()->LiveFirst(std::move(nodes));
  std::set<NodeId> unheard(nodes.begin(), nodes.end());
  std::vector<Vouch::Reply> seniors;
  bool takes_over = false;
  for (std::span<const NodeId> rest = nodes; !rest.empty();) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesAskedAtOnce));
    rest = rest.subspan(some.size());
    const auto replies = Errand(catalog_.peers, stop).AskAll(some, request_);
    for (std::size_t i = 0; i < some.size(); ++i) {
      // By an earlier configuration, it may have let a break pass.
      if (!replies[i] || replies[i]->generation < cluster.generation) continue;
      if (replies[i]->standing == kProved) return std::nullopt;
      // It knows of nodes that we do not. We soon will, since it puts its configuration back into etcd.
      if (replies[i]->generation > cluster.generation) return std::vector{some[i]};
      if (replies[i]->standing == kCompared) unheard.erase(some[i]);
      if (some[i] < catalog_.peers.self()) seniors.push_back(*replies[i]);
    }
    if (unheard.empty()) {
      PassOn(stretch, nodes, stop);
      return std::nullopt;
    }
    if (takes_over || seniors.size() < kCanvassers || rest.empty()) continue;
    // A cut may keep from the first few the very nodes that this one reaches.
    takes_over = is_late && Reaches(seniors.front().unheard, stop);
    if (!takes_over) return seniors.front().unheard;
  }
  return std::vector(unheard.begin(), unheard.end());
}

void Witness::PassOn(Stretch stretch, std::vector<NodeId> nodes, const std::stop_token& stop) {
  {
    const MutexLock lock(mutex_);
    found_in_ = stretch;
  }
  std::erase(nodes, catalog_.peers.self());
  nodes.resize(std::min(nodes.size(), kNodesAskedAtOnce));
  Vouch offer = request_;
  offer.has_proof = true;
  const auto has_proof = [](const Result<Vouch::Reply>& reply) { return reply && reply->standing == kProved; };
  for (const Deadline give_up = After(kTimeToPassOn); !nodes.empty() && !Passed(give_up);) {
    const std::size_t heirs = std::ranges::count_if(Errand(catalog_.peers, stop).AskAll(nodes, offer), has_proof);
    if (heirs >= std::min(nodes.size(), kCopies - 1) || !Sleep(kFirstPause, stop)) return;
  }
}

bool Witness::Reaches(std::span<const NodeId> nodes, const std::stop_token& stop) {
  const auto replies =
      Errand(catalog_.peers, stop).AskAll(nodes.first(std::min(nodes.size(), kNodesAskedAtOnce)), request_);
  return std::ranges::all_of(replies, [](const Result<Vouch::Reply>& reply) { return reply.has_value(); });
}

// What the node remembers of etcd would not do: it is saved only now and then, and a holder need not have read etcd.
Result<> Witness::CompareVaultWithEtcd(const std::stop_token& stop) {
  const etcd::Era era = eras_.era();
  const bool has_all_been_put_back = catalog_.census.ReadComplete().has_value();
  const auto is_missed = [&](const RunEntry& held, const StoredEntry& current) {
    if (held.era() < era) return held.stage == RunStage::kSettled && has_all_been_put_back && current.revision == 0;
    if (held.stage == RunStage::kRecorded) return IsAheadOf(held, current.entry);
    if (held.stage != RunStage::kSettled) return false;
    return Judge(catalog_.peers.self(), held, current) == Verdict::kRestore || Contradicts(current.entry, held);
  };
  // Nobody outvotes a lone member's wrong key, for which it shows the value before the last, or none.
  const ClusterConfig cluster = configs_.config();
  const bool is_lone_member = (cluster.site_etcd ? cluster.site_etcd->Urls().size() : cluster.etcd.size()) == 1;
  std::size_t searches_left = is_lone_member ? kMostSearchesForStrays : 0;
  const auto search_for_strays = [&](StoredEntry& read) -> Result<> {
    if (searches_left == 0) return {};
    --searches_left;
    if (TRY(unproved_table_.Correct(read.entry.id)) == etcd::Correction::kMade) {
      spdlog::error("run {}: its key in etcd is damaged; put it right", ToString(read.entry.id));
    }
    read = TRY(unproved_table_.Read(read.entry.id));
    return {};
  };
  TRY(unproved_table_.ReadEach(TRY(catalog_.holdings.List()), [&](StoredEntry read) -> Result<bool> {
    // Another thread has opened an era meanwhile, so the leads are at work again, and make their own writes.
    if (store_.Check()) return false;
    const Result<Holdings::Held> held = catalog_.holdings.Find(read.entry.id);
    if (!held && held.error().kind == ErrorKind::kUnavailable) return std::unexpected(held.error());
    if (!held) return true;
    if (held->entry.stage == RunStage::kSettled && held->entry.version > read.entry.version)
      TRY(search_for_strays(read));
    if (held->entry.era() == era && IsNextWrite(catalog_.peers.self(), held->entry, read)) {
      // Nobody can tell whether etcd has forgotten this write or never had it, and either way it may be made now.
      TRY(unproved_table_.Replace({{TRY(CopyProposal(held->entry, stop)), read.revision}}));
      return true;
    }
    // It is read again, since it may have been settled only just now.
    if (!is_missed(held->entry, read) || !is_missed(held->entry, TRY(unproved_table_.Read(read.entry.id)))) return true;
    spdlog::warn("run {}: its result is kept here, but etcd has forgotten that", ToString(read.entry.id));
    eras_.End(era);
    return false;
  }));
  // Read after the vault, since a copy gives way to its tombstone. Those of earlier eras are the census's to put back.
  TRY(unproved_table_.ReadEach(TRY(catalog_.tombstones.List()), [&](StoredEntry read) -> Result<bool> {
    if (store_.Check()) return false;
    if (read.revision == 0 || read.entry.stage == RunStage::kRemoved) return true;
    const std::optional<RunEntry> tombstone = TRY(catalog_.tombstones.Load(read.entry.id));
    if (!tombstone || tombstone->era() != era || !IsFromBeforePurge(read.entry, *tombstone)) return true;
    TRY(search_for_strays(read));
    // It is read again, since it may have been purged once more just now.
    if (!IsFromBeforePurge(TRY(unproved_table_.Read(read.entry.id)).entry, *tombstone)) return true;
    spdlog::warn("run {}: it has been purged, but etcd has forgotten that", ToString(read.entry.id));
    eras_.End(era);
    return false;
  }));
  TRY(Touch());
  return {};
}

// The other holders may never have had the files, and a run that etcd has recorded is never computed again. So they get
// them now. If too few nodes can take them, it costs nothing to wait while the proof waits for a node anyway; but to
// wait for longer would stop the cluster while disks are full. None of their copies counts.
Result<RunEntry> Witness::CopyProposal(RunEntry proposed, const std::stop_token& stop) {
  RunEntry copied = proposed;
  const Result<> secured = catalog_.Secure(copied, Catalog::Sources::kOwnVaultFirst, stop);
  if (secured) AddHolders(proposed, copied);
  if (!secured && secured.error().kind == ErrorKind::kCancelled) return std::unexpected(secured.error());
  if (!secured) {
    const std::vector<NodeId> awaited = AwaitedByAll(stop);
    if (!awaited.empty() || !copies_due_) copies_due_ = After(kTimeToTakeCopies);
    if (!awaited.empty()) return WaitsFor(awaited, etcd_is_sites_);
    if (!Passed(*copies_due_)) {
      return Fail(ErrorKind::kUnavailable, "the result of run {} has yet to be copied", ToString(proposed.id));
    }
  }
  proposed.ForgetProofs();
  return proposed;
}

std::vector<NodeId> Witness::AwaitedByAll(const std::stop_token& stop) {
  std::vector<NodeId> awaited;
  std::vector<Vouch::Reply> heard;
  const std::vector<NodeId> nodes = configs_.config().AllNodes();
  for (std::span<const NodeId> rest = nodes; !rest.empty();) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesAskedAtOnce));
    rest = rest.subspan(some.size());
    const auto replies = Errand(catalog_.peers, stop).AskAll(some, request_);
    for (std::size_t i = 0; i < some.size(); ++i)
      replies[i] ? heard.push_back(*replies[i]) : awaited.push_back(some[i]);
  }
  for (const Vouch::Reply& reply : heard) {
    // It may not have asked anybody yet.
    if (reply.unheard.empty()) continue;
    std::erase_if(awaited, [&](NodeId node) { return std::ranges::count(reply.unheard, node) == 0; });
  }
  return awaited;
}

Result<Witness::Stretch> Witness::Touch() {
  TRY(eras_.Commit({}));
  return store_.stretch();
}

void Witness::Serve(Vouch request, Respond<Vouch> respond) {
  RespondFrom(answers_, std::move(respond), [this, request = std::move(request)] { return Testify(request); });
}

Result<Vouch::Reply> Witness::Testify(const Vouch& request) {
  if (TRY(eras_.Read(NonceKey(request.asker))).value_or(etcd::Entry()).value != request.nonce) {
    return Fail(ErrorKind::kUnavailable, "{} uses another etcd", ToString(catalog_.peers.self()));
  }
  // In this order, since a change of the configuration can be a break.
  Vouch::Reply reply{.standing = kProved, .generation = configs_.config().generation};
  const Stretch stretch = store_.stretch();
  if (store_.Check()) return reply;
  if (request.has_proof) offers_.Ring();
  const MutexLock lock(mutex_);
  if (found_in_ == stretch) return reply;
  reply.standing = compared_in_ == stretch ? kCompared : kUnsure;
  reply.unheard = unheard_;
  return reply;
}

Result<> Witness::Overrule() {
  const Stretch stretch = TRY(Touch());
  if (store_.Check()) return {};
  // A node that has just woken, to an order that lay unread, may have a proof for the asking.
  if (const MutexLock lock(mutex_); refused_in_ != stretch) {
    return Fail(ErrorKind::kUnavailable, "{} has yet to ask the other nodes", ToString(catalog_.peers.self()));
  }
  spdlog::warn("going on without proof that etcd has forgotten nothing, as the administrator says");
  eras_.End(eras_.era());
  TRY(Touch());
  return {};
}

}  // namespace tine
