#include "cluster/catalog/transfer.h"

#include <future>
#include <set>
#include <thread>

#include "base/memory/budget.h"
#include "base/threads.h"

namespace tine {
namespace {

constexpr std::size_t kFilesPerOffer = 16384;
constexpr std::size_t kHashesPerOffer = 1024;
constexpr std::size_t kMostBytesPerPut = 1
                                         << 20;  // Each end holds several copies, and a client knows no node's budget.
// How many puts are on their way at once, so that reading, sending and syncing overlap.
constexpr std::size_t kLanes = 4;
constexpr std::chrono::milliseconds kFirstBusyPause{100};
constexpr std::chrono::milliseconds kLastBusyPause{15'000};
constexpr std::size_t kRecentBlobs = 4 * GetBlobs::kMaxBlobs;

Failures Deliver(Courier& courier, std::vector<NodeId> nodes, const PutBlobs& put) {
  Failures failures;
  for (auto pause = kFirstBusyPause;; pause *= 2) {
    const std::vector<Result<bool>> taken = courier.AskAll(nodes, put);
    NoteFailures(nodes, taken, failures);
    std::vector<NodeId> busy;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (taken[i].value_or(true)) continue;
      if (pause <= kLastBusyPause) busy.push_back(nodes[i]);
      if (pause > kLastBusyPause) failures[nodes[i]] = {ErrorKind::kUnavailable, ToString(nodes[i]) + " is overloaded"};
    }
    if (busy.empty()) return failures;
    nodes = std::move(busy);
    std::this_thread::sleep_for(pause);
  }
}

// One call of PushFiles. A node that fails is left out from then on.
class Push {
 public:
  Push(Courier& courier, std::span<const NodeId> nodes, BlobSource& source)
      : courier_(courier), source_(source), nodes_(nodes.begin(), nodes.end()) {}

  Result<Failures> Run(const std::vector<FileRef>& files) {
    std::vector<FileRef> lacking;
    std::set<NodeId> wanting;
    for (std::size_t first = 0; first == 0 || first < files.size(); first += kFilesPerOffer) {
      const auto some = std::span(files).subspan(first, std::min(kFilesPerOffer, files.size() - first));
      std::vector<NodeId> nodes = nodes_;
      std::ranges::copy(KeepThoseLacking(nodes, OfferFiles{{some.begin(), some.end()}}, [](FileRef f) { return f; }),
                        std::back_inserter(lacking));
      wanting.insert(nodes.begin(), nodes.end());
    }
    std::erase_if(nodes_, [&](NodeId node) { return !wanting.contains(node); });

    std::vector<Hash> batch;
    for (const FileRef& file : lacking) {
      for (const Hash& hash : TRY(FileReader(source_, file).ListBlobs())) {
        batch.push_back(hash);
        if (batch.size() == kHashesPerOffer) TRY(Send(std::exchange(batch, {})));
      }
    }
    TRY(Send(std::move(batch)));
    for (Lane& lane : lanes_) Await(lane);
    return failures_;
  }

 private:
  struct Lane {
    std::unique_ptr<Courier> courier;
    std::future<Failures> put;
  };

  // Makes the offer, and drops from `nodes` those that want nothing. Returns all that the others lack, once each.
  template <class Offer>
  Offer::Reply KeepThoseLacking(std::vector<NodeId>& nodes, Offer offer, auto key) {
    DropFailed(nodes);
    auto replies = courier_.AskAll(nodes, std::move(offer));
    NoteFailures(nodes, replies, failures_);
    typename Offer::Reply lacking;
    std::vector<NodeId> wanting;
    std::set<decltype(key(lacking[0]))> seen;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (!replies[i] || replies[i]->empty()) continue;
      wanting.push_back(nodes[i]);
      for (const auto& item : *replies[i]) {
        if (seen.insert(key(item)).second) lacking.push_back(item);
      }
    }
    nodes = std::move(wanting);
    return lacking;
  }

  Result<> Send(std::vector<Hash> hashes) {
    std::vector<NodeId> nodes = nodes_;
    std::vector<Ref> refs;
    for (const Hash& hash : KeepThoseLacking(nodes, OfferBlobs{std::move(hashes)}, [](Hash h) { return h; })) {
      refs.push_back({hash});
    }
    const std::size_t blobs_per_put = BufferBytes(kMostBytesPerPut) / kChunkBytes;
    for (std::size_t first = 0; first < refs.size() && !nodes.empty(); first += blobs_per_put) {
      const auto some = std::span(refs).subspan(first, std::min(blobs_per_put, refs.size() - first));
      source_.Prefetch(some);
      PutBlobs put;
      for (const Ref& ref : some) put.blobs.push_back(ToBytes(TRY(source_.Get(ref)).bytes()));
      Start(nodes, std::move(put));
      DropFailed(nodes);
    }
    return {};
  }

  void Start(std::vector<NodeId> nodes, PutBlobs put) {
    // Most pushes are one put, which needs no thread and no second connection.
    if (puts_++ == 0) return failures_.merge(Deliver(courier_, std::move(nodes), put));
    Lane& lane = lanes_[puts_ % kLanes];
    Await(lane);
    if (!lane.courier) lane.courier = courier_.Clone();
    lane.put = StartAsync([&courier = *lane.courier, nodes = std::move(nodes), put = std::move(put)]() mutable {
      return Deliver(courier, std::move(nodes), put);
    });
  }

  void Await(Lane& lane) {
    if (lane.put.valid()) failures_.merge(lane.put.get());
  }

  void DropFailed(std::vector<NodeId>& nodes) const {
    std::erase_if(nodes, [&](NodeId node) { return failures_.contains(node); });
  }

  Courier& courier_;
  BlobSource& source_;
  std::vector<NodeId> nodes_;
  Failures failures_;
  std::size_t puts_ = 0;
  std::array<Lane, kLanes> lanes_;
};

}  // namespace

Result<Failures> PushFiles(Courier& courier, std::span<const NodeId> nodes, const std::vector<FileRef>& files,
                           BlobSource& source) {
  return Push(courier, nodes, source).Run(files);
}

Result<Blob> RemoteBlobs::Get(const Ref& ref) {
  if (local_ != nullptr) {
    if (Result<Blob> here = local_->Get(ref)) return here;
  }
  const std::lock_guard lock(mutex_);
  if (!recent_.contains(ref.hash)) TRY(Fetch(ref.hash));
  return recent_.at(ref.hash);
}

void RemoteBlobs::Prefetch(std::span<const Ref> refs) {
  const std::lock_guard lock(mutex_);
  for (const Ref& ref : refs) wanted_.push_back(ref.hash);
  while (wanted_.size() > GetBlobs::kMaxBlobs) wanted_.pop_front();
}

Result<> RemoteBlobs::Fetch(const Hash& hash) {
  GetBlobs request{.hashes = {hash}, .run = run_};
  for (const Hash& other : std::exchange(wanted_, {})) {
    if (other != hash && !recent_.contains(other) && request.hashes.size() < GetBlobs::kMaxBlobs) {
      request.hashes.push_back(other);
    }
  }
  Error error{ErrorKind::kNotFound, fmt::format("no node has the saved block {}", hash.Hex())};
  const auto take = [&](std::vector<Bytes> blobs) {
    blobs.resize(std::min(blobs.size(), request.hashes.size()));
    for (Bytes& bytes : blobs) Remember(std::move(bytes));
    return recent_.contains(hash);
  };
  std::vector<NodeId> unreached;
  for (auto node = nodes_.begin(); node != nodes_.end(); ++node) {
    Result<std::vector<Bytes>> blobs = courier_.Ask(*node, request);
    if (!blobs) {
      error = {ErrorKind::kUnavailable, "cannot read a saved file: " + blobs.error().message};
      unreached.push_back(*node);
      doubted_.insert(*node);
    } else if (take(*std::move(blobs))) {
      doubted_.erase(*node);
      std::rotate(nodes_.begin(), node, nodes_.end());
      std::ranges::stable_partition(nodes_, [&](NodeId one) { return !doubted_.contains(one); });
      return {};
    }
  }
  for (const NodeId node : unreached) {
    if (take(courier_.AskAcrossCut(node, request).value_or(std::vector<Bytes>()))) return {};
  }
  return std::unexpected(std::move(error));
}

void RemoteBlobs::Remember(Bytes bytes) {
  const Hash hash = HashBytes(bytes);
  if (!recent_.try_emplace(hash, std::move(bytes)).second) return;
  recent_order_.push_back(hash);
  if (recent_order_.size() > kRecentBlobs) {
    recent_.erase(recent_order_.front());
    recent_order_.pop_front();
  }
}

}  // namespace tine
