#include "cluster/node/peers.h"

#include <atomic>
#include <condition_variable>

namespace tine {
namespace {

using namespace std::chrono_literals;

template <class... Requests>
bool IsOneOf(const PeerRequest& request) {
  return (std::holds_alternative<Requests>(request) || ...);
}

// All that running a task calls for. A pool's key lies on hosts that come and go, so it can remove no copy or log.
bool MayTransientAsk(const PeerRequest& request) {
  return IsOneOf<Ping, GetBlobs, OfferFiles, OfferBlobs, PutBlobs, MeasureRoom, PlacePack, KeepPacks, NotePack,
                 ReadChain, AppendChain, SampleWorld, DoubtLead>(request);
}

// How long a lead may take to answer on purpose, beyond which its silence is looked into.
std::chrono::milliseconds Hold(const PeerRequest& request) {
  if (IsOneOf<ReadChain, AppendChain, SampleWorld, ShowRun, ShowTest, DigestRun>(request)) return 2s;
  if (IsOneOf<CollectDigests>(request)) return 3s;
  if (const auto* looking = std::get_if<LookAtTests>(&request)) return PatienceWith(looking->look);
  if (IsOneOf<AskOfTest>(request)) return 10s;
  return IsOneOf<WatchRun>(request) ? WatchRun::kHold + 100ms : 0ms;
}

health::Judge::Need NeedOf(const PeerRequest& request) {
  using enum health::Judge::Need;
  return IsOneOf<OfferFiles, OfferBlobs, PutBlobs, KeepRun, KeepPacks, MendRuns, ExtendLog, CheckCopies, SearchShard,
                 ListPossessed>(request)
             ? kAnyNode
             : kThisNode;
}

}  // namespace

// The judge gives up on a node sooner than the long limits here, which are for one that nobody can stand in for. The
// short ones are for requests that another node could answer as well, or that will be made again.
std::chrono::seconds Patience(const PeerRequest& request) {
  constexpr std::uint64_t kSlowestProofBytesPerSecond = 10 << 20;
  if (IsOneOf<ShowConfig, Vouch, ReadClock, RecallRun, WatchRun, TellLead, ReviewRun, CountLeads, DoubtLead, ShowLoad,
              MeasureDisk, MeasureRoom, FlushPacks, PrepareAbort>(request))
    return 3s;
  if (IsOneOf<Ping>(request)) return 4s;
  if (const auto* looking = std::get_if<LookAtTests>(&request)) return PatienceWith(looking->look) + 2s;
  if (IsOneOf<AskOfTest>(request)) return 15s;
  if (IsOneOf<GetBlobs, SealLog, ShowRun, ShowTest, ObserveRun, ReadChain, AppendChain, SampleWorld, NoteRemoval,
              SaveTombstone, SaveSettings, SearchShard, PlacePack, NotePack, NoteOwners, CollectDigests, DigestRun>(
          request))
    return 15s;
  // Each file is read by itself, however small.
  constexpr std::uint64_t kSlowestProofsPerSecond = 4;
  std::uint64_t bytes = 0;
  std::uint64_t files = 0;
  const auto add = [&](const RunEntry& entry) {
    for (const Part& part : entry.parts) {
      bytes += part.bytes();
      files += part.most_files();
    }
  };
  if (const auto* offer = std::get_if<OfferFiles>(&request)) {
    for (const FileRef& file : offer->files) bytes += file.size;
    files = offer->files.size();
  } else if (const auto* packs = std::get_if<KeepPacks>(&request)) {
    for (const FileRef& file : packs->files) bytes += file.size;
    files = packs->files.size();
  } else if (const auto* keep = std::get_if<KeepRun>(&request)) {
    add(keep->entry);
  } else if (const auto* mend = std::get_if<MendRuns>(&request)) {
    for (const MendRuns::Run& run : mend->runs) add(run.entry);
  }
  return 60s + std::chrono::seconds(std::min<std::uint64_t>(
                   bytes / kSlowestProofBytesPerSecond + files / kSlowestProofsPerSecond, 24h / 1s));
}

Peers::Peers(Transport& transport, health::Monitor& health, ClusterView view, Handler handler)
    : self_(transport.self()),
      handler_(std::move(handler)),
      health_(health),
      view_(std::make_shared<ClusterView>(std::move(view))),
      control_(transport, Channel::kCatalog, Decoding()),
      bulk_(transport, Channel::kCatalogBulk, Decoding()) {}

Rpc::Handler Peers::Decoding() {
  return [this](NodeId from, const Bytes& bytes, Rpc::Reply reply) {
    Result<PeerRequest> request = DecodeRequest<PeerRequest>(bytes);
    if (!request) return reply(EncodeError(request.error()));
    if (IsTransient(from) && from != self_ && !MayTransientAsk(*request)) {
      return reply(EncodeError({ErrorKind::kBadInput, "a transient node may not make that request"}));
    }
    handler_(*std::move(request), std::move(reply));
  };
}

std::shared_ptr<const ClusterView> Peers::view() const {
  const MutexLock lock(mutex_);
  return view_;
}

void Peers::SetView(ClusterView view) {
  const MutexLock lock(mutex_);
  view.silent = view_->silent;
  view_ = std::make_shared<ClusterView>(std::move(view));
}

void Peers::SetSilent(std::set<NodeId> silent) {
  const MutexLock lock(mutex_);
  ClusterView view = *view_;
  view.silent = std::move(silent);
  view_ = std::make_shared<ClusterView>(std::move(view));
}

void Peers::Scatter(std::span<const NodeId> nodes, const PeerRequest& request, Gathered done, Temper temper) {
  struct Gathering {
    std::vector<Bytes> replies;
    Gathered done;
    std::atomic<std::size_t> missing;
  };
  const auto gathering = std::make_shared<Gathering>();
  gathering->replies.resize(nodes.size());
  gathering->done = std::move(done);
  gathering->missing = nodes.size();

  Rpc& rpc =
      IsOneOf<PutBlobs, GetBlobs, ExtendLog, SealLog, ReadChain, AppendChain, ObserveRun>(request) ? bulk_ : control_;
  const Bytes bytes = EncodeRequest(request);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    Rpc::Callback gather = [gathering, i](Result<Bytes> reply) {
      gathering->replies[i] = reply ? *std::move(reply) : EncodeError(reply.error());
      if (--gathering->missing == 0) gathering->done(std::move(gathering->replies));
    };
    rpc.Call(nodes[i], bytes, After(health_.timeout_scale()(Patience(request))),
             health_.Watch(nodes[i], After(Hold(request)), temper, NeedOf(request), gather));
  }
}

void Peers::Tell(std::span<const NodeId> nodes, const PeerRequest& request) {
  if (!nodes.empty()) Scatter(nodes, request, [](const std::vector<Bytes>& /*replies*/) {});
}

void Peers::Cancel() {
  control_.Cancel();
  bulk_.Cancel();
}

std::vector<Bytes> Errand::Exchange(std::span<const NodeId> nodes, PeerRequest request) {
  return Await(Send(nodes, request));
}

Result<GetBlobs::Reply> Errand::AskAcrossCut(NodeId holder, GetBlobs request) {
  const std::optional<NodeId> between = FindGoBetween(holder);
  if (!between) return Courier::AskAcrossCut(holder, {});
  request.holder = holder;
  return Ask(*between, std::move(request));
}

std::vector<NodeId> ChooseGoBetweens(const ClusterView& view, NodeId self, NodeId holder) {
  constexpr std::ptrdiff_t kMostTried = 32;
  constexpr std::ptrdiff_t kFewestTried = 2;
  std::vector<NodeId> others = Rank(PlacementKey(After(0s).time_since_epoch().count()), view.LiveNodes());
  std::erase_if(others, [&](NodeId node) { return node == self || node == holder || view.silent.contains(node); });
  others.resize(std::min(std::ssize(others), std::max(kFewestTried, kMostTried - std::ssize(view.silent))));
  return others;
}

std::optional<NodeId> Errand::FindGoBetween(NodeId holder) {
  const std::shared_ptr<const ClusterView> view = peers_.view();
  // One that has no lease is dead, as a rule.
  if (!view->live.contains(holder) && peers_.health().StandingOf(holder) == health::Standing::kOk) return std::nullopt;
  const std::vector<NodeId> others = ChooseGoBetweens(*view, peers_.self(), holder);
  const auto replies = AskAll(others, GetBlobs{.holder = holder});
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (replies[i]) return others[i];
  }
  return std::nullopt;
}

struct Errand::Mailbox {
  std::size_t expected = 0;
  std::mutex mutex;
  std::condition_variable_any filled;
  std::vector<Bytes> replies;
};

std::shared_ptr<Errand::Mailbox> Errand::Send(std::span<const NodeId> nodes, const PeerRequest& request) {
  const auto mailbox = std::make_shared<Mailbox>();
  mailbox->expected = nodes.size();
  peers_.Scatter(nodes, request, [mailbox](std::vector<Bytes> replies) {
    const std::lock_guard lock(mailbox->mutex);
    mailbox->replies = std::move(replies);
    mailbox->filled.notify_one();
  });
  return mailbox;
}

std::vector<Bytes> Errand::Await(const std::shared_ptr<Mailbox>& mailbox) {
  std::unique_lock lock(mailbox->mutex);
  if (mailbox->filled.wait(lock, stop_, [&] { return !mailbox->replies.empty(); })) return std::move(mailbox->replies);
  return {mailbox->expected, EncodeError({ErrorKind::kCancelled, "stopped"})};
}

}  // namespace tine
