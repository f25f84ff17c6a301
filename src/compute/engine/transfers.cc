#include "compute/engine/transfers.h"

#include <spdlog/spdlog.h>

#include "compute/engine/driver.h"
#include "compute/engine/site_folds.h"
#include "compute/engine/site_reader.h"

namespace tine::engine {
namespace {

using schedule::Scheduler;

constexpr std::size_t kLoaders = 8;
// Enough to spread the cost of a message and its wake-ups, and little enough to stay in a processor's own cache.
constexpr std::size_t kBytesPerCargo = 256 << 10;
constexpr std::size_t kFramingBytes = 64 + 4 * BlobCargo::kMostBlobs;
constexpr std::size_t kUnspillers = 8;  // A disk is fast only with several reads under way.
constexpr std::size_t kSpilledBlobsPerJob = 8;
// Of what peers send or ask for. More is dropped, as the network might have dropped it.
constexpr std::size_t kMostQueued = 8192;
// They wait for each other, so a request that found none free would only be late.
constexpr std::size_t kFolders = 32;
constexpr schedule::Duration kLongestFoldWait = std::chrono::seconds(2);

// The node that asked for a fold turns to others if this one is late, so there is no point in waiting long.
class FoldReader final : public SiteReader {
 public:
  using SiteReader::SiteReader;

 private:
  Result<> OnSlow(schedule::Duration waited) override {
    if (waited < kLongestFoldWait) return {};
    return Fail(ErrorKind::kUnavailable, "a bundle is late");
  }
};

}  // namespace

Transfers::Transfers(Driver& driver, const Engine::Options& options, Transport* transport)
    : driver_(driver),
      transport_(transport),
      copiers_(2 + options.slots / 4, kMostQueued),
      unspillers_(kUnspillers, kMostQueued),
      disk_readers_(std::min<std::size_t>(options.slots, kLoaders)),
      loaders_(kLoaders),
      folders_(kFolders, kFolders) {
  if (transport == nullptr) return;
  transport->Listen(Channel::kBlobs, [this](NodeId from, Bytes bytes) {
    copiers_.Post([this, from, bytes = std::move(bytes)] { OnCargo(from, bytes); });
  });
}

void Transfers::Stop() {
  copiers_.Stop();
  unspillers_.Stop();
  disk_readers_.Stop();
  loaders_.Stop();
  folders_.Stop();
  unpackers_.Stop();
}

void Transfers::SendBlobs(const std::shared_ptr<Site>& site, NodeId to, std::span<const Hash> hashes) {
  std::vector<Hash> in_memory;
  std::vector<Hash> on_disk;
  for (const Hash& hash : hashes) {
    std::vector<Hash> companions = site->companions.Of(hash);
    if (companions.empty()) {
      (site->cache->IsInMemory(hash) ? in_memory : on_disk).push_back(hash);
      continue;
    }
    // The head goes last, or its reader would ask for what is on its way.
    companions.push_back(hash);
    copiers_.Post([this, site, to, all = std::move(companions)] { ShipBlobs(*site, to, all, all.back()); });
  }
  const auto post = [&](WorkerPool& pool, std::span<const Hash> rest, std::size_t per_job) {
    for (std::span<const Hash> job; !rest.empty(); rest = rest.subspan(job.size())) {
      job = rest.first(std::min(per_job, rest.size()));
      pool.Post([this, site, to, own = std::vector(job.begin(), job.end())] { ShipBlobs(*site, to, own); });
    }
  };
  post(copiers_, in_memory, BlobCargo::kMostBlobs);
  post(unspillers_, on_disk, kSpilledBlobsPerJob);
}

void Transfers::ShipBlobs(Site& site, NodeId to, std::span<const Hash> hashes, const std::optional<Hash>& head) {
  while (!hashes.empty()) {
    std::vector<Blob> held;
    BlobCargo cargo{.head = head};
    Lacking lacking;
    std::size_t size_bytes = 0;
    for (; !hashes.empty() && size_bytes < kBytesPerCargo && held.size() < BlobCargo::kMostBlobs;
         hashes = hashes.subspan(1)) {
      std::optional<Blob> blob = site.cache->Find(hashes.front());
      if (!blob && !site.cache->Contains(hashes.front())) lacking.hashes.push_back(hashes.front());
      if (!blob) continue;
      size_bytes += cargo.blobs.emplace_back(blob->bytes()).size();
      held.push_back(*std::move(blob));
    }
    if (!lacking.hashes.empty()) Ship(to, {site.run, std::move(lacking)});
    if (held.empty()) return;
    site.sent_bytes += size_bytes;
    sent_bytes_ += size_bytes;
    transport_->Send(to, Channel::kBlobs, ToWire(Cargo{site.run, std::move(cargo)}, size_bytes + kFramingBytes));
  }
}

void Transfers::SendSpares(std::shared_ptr<Site> site, schedule::SendSpares send) {
  copiers_.Post([this, site = std::move(site), to = send.to, keep = std::move(send.keep)]() mutable {
    for (const schedule::Spare& spare : keep.spares) {
      for (const Hash& hash : spare.made.hashes) {
        if (const auto blob = site->cache->Find(hash)) keep.blobs.push_back(ToBytes(blob->bytes()));
      }
    }
    Mail mail{site->run};
    mail.messages.push_back({site->run, keep.ticket.epoch, std::move(keep)});
    transport_->Send(to, Channel::kSchedule, ToWire(mail));
  });
}

void Transfers::StoreSpares(std::shared_ptr<Site> site, std::vector<Bytes> blobs) {
  copiers_.Post([site = std::move(site), blobs = std::move(blobs)] {
    for (const Bytes& blob : blobs) std::ignore = site->cache->Put(blob);  // With no room, it can be made again.
  });
}

void Transfers::LoadSaved(std::shared_ptr<Site> site, const schedule::LoadSaved& load) {
  (load.own_disk_only ? disk_readers_ : loaders_).Post([this, site = std::move(site), load] {
    Result<Blob> blob = driver_.services().FindSaved(*load.ticket, load.hash);
    if (!blob && !load.own_disk_only) {
      blob = driver_.services().FetchSaved(*load.ticket, load.hash, site->ended.get_token());
    }
    const Result<Hash> stored = blob ? site->cache->PutCopy(blob->bytes()) : std::unexpected(blob.error());
    driver_.Tell([&](Scheduler& scheduler) {
      if (stored == load.hash) return scheduler.OnBlobStored(site->run, load.hash);
      const Error damaged{ErrorKind::kUnavailable, "a saved copy of the program or an input is damaged"};
      scheduler.OnSavedMissing(site->run, load.hash, stored ? damaged : stored.error());
    });
  });
}

void Transfers::LoadPacked(std::shared_ptr<Site> site, std::weak_ptr<SavedTasks> saved, const Ref& ref) {
  unpackers_.Post([this, site = std::move(site), saved = std::move(saved), ref] {
    const std::shared_ptr<SavedTasks> source = saved.lock();
    if (!source || site->cache->Contains(ref.hash)) return;
    const Result<Blob> blob = source->Get(ref);
    if (!blob || site->cache->PutCopy(blob->bytes()) != ref.hash) return;
    driver_.Tell([&](Scheduler& scheduler) { scheduler.OnBlobStored(site->run, ref.hash); });
  });
}

void Transfers::Retire(const Site& site, const Retirement& retirement) {
  const std::span<const NodeId> onward = retirement.onward;
  for (const auto half : {onward.first(onward.size() / 2), onward.subspan(onward.size() / 2)}) {
    if (half.empty()) continue;
    Retirement passed_on = retirement;
    passed_on.onward.assign(half.begin() + 1, half.end());
    Ship(half.front(), {site.run, std::move(passed_on)});
  }
  std::vector<Hash> all;
  std::vector<Hash> made_here;
  bool is_alone = driver_.alone();
  driver_.Tell([&](Scheduler& scheduler) {
    const std::shared_ptr<const RunTicket> ticket = scheduler.ticket(site.run);
    if (!ticket || ticket->epoch > retirement.epoch) return;
    is_alone |= scheduler.RunsAlone(site.run);
    for (const Ref& ref : retirement.refs) {
      all.push_back(ref.hash);
      if (scheduler.IsHolder(site.run, ref.origin)) made_here.push_back(ref.hash);
    }
  });
  site.cache->RetireCopies(all);
  // A node that is alone, or works alone, cannot lose a child's blobs and live on.
  retirement.are_lineage && !is_alone ? site.cache->RetireInTime(made_here) : site.cache->Retire(made_here);
}

void Transfers::OnCargo(NodeId from, ByteView bytes) {
  const Result<Cargo> cargo = FromWire<Cargo>(bytes);
  if (!cargo) return spdlog::warn("dropped a message from {}: {}", ToString(from), cargo.error().message);
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { driver_.checkpoints().On(from, cargo->run, body); }) {
          driver_.checkpoints().On(from, cargo->run, body);
        } else if (const auto site = driver_.FindSite(cargo->run)) {
          On(from, site, body);
        }
      },
      cargo->body);
}

void Transfers::On(NodeId from, const std::shared_ptr<Site>& site, const BlobCargo& cargo) {
  std::vector<Hash> stored;
  for (const ByteView blob : cargo.blobs) {
    site->received_bytes += blob.size();
    const Result<Hash> hash = site->cache->PutCopy(blob);
    // With no room for it here, the attempts that wait for it had better fail, and be tried elsewhere.
    hash ? stored.push_back(*hash) : site->blobs.Announce(HashBytes(blob), std::unexpected(hash.error()));
  }
  if (stored.empty()) return;
  if (cargo.head) site->companions.Add(*cargo.head, stored);
  driver_.Tell([&](Scheduler& scheduler) {
    scheduler.OnCargo(from);
    for (const Hash& hash : stored) scheduler.OnBlobStored(site->run, hash);
  });
}

void Transfers::On(NodeId from, const std::shared_ptr<Site>& site, const FoldRequest& request) {
  auto fold = [this, from, site, request] {
    const Account::Scope scope(&site->cache->account());
    FoldReader reader(driver_, site, site->ended.get_token());
    SiteFolds peers(driver_, *site, site->ended.get_token());
    Result<FoldReply> reply = AnswerFold(request, reader, peers, [&](auto read) { site->cache->RetireInTime(read); });
    if (reply) Ship(from, {site->run, *std::move(reply)});
  };
  folders_.Post(std::move(fold));
}

void Transfers::On(NodeId from, const std::shared_ptr<Site>& site, const Lacking& lacking) {
  driver_.Tell([&](Scheduler& scheduler) {
    for (const Hash& hash : lacking.hashes) scheduler.OnBlobLacking(site->run, from, hash);
  });
}

void Transfers::On(NodeId /*from*/, const std::shared_ptr<Site>& site, const FoldReply& reply) {
  site->folds.Announce(reply.request, reply);
}

}  // namespace tine::engine
