#include "engine/transfers.h"

#include <spdlog/spdlog.h>

#include "engine/driver.h"
#include "engine/site_folds.h"
#include "engine/site_reader.h"

namespace tine::engine {
namespace {

using schedule::Scheduler;

constexpr std::size_t kLoaders = 8;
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
  disk_readers_.Stop();
  loaders_.Stop();
  folders_.Stop();
}

void Transfers::SendBlob(std::shared_ptr<Site> site, NodeId to, const Hash& hash) {
  auto send = [this, site = std::move(site), to, hash] {
    const auto blob = site->cache->Find(hash);
    if (!blob) return;
    site->sent_bytes += blob->bytes().size();
    Ship(to, {site->run, BlobCargo{ToBytes(blob->bytes())}});
  };
  copiers_.Post(std::move(send));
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

void Transfers::Retire(const Site& site, const Retirement& retirement) {
  const std::span<const NodeId> onward = retirement.onward;
  for (const auto half : {onward.first(onward.size() / 2), onward.subspan(onward.size() / 2)}) {
    if (half.empty()) continue;
    Ship(half.front(), {site.run, Retirement{retirement.refs, retirement.are_lineage, {half.begin() + 1, half.end()}}});
  }
  std::vector<Hash> all;
  std::vector<Hash> made_here;
  driver_.Tell([&](Scheduler& scheduler) {
    for (const Ref& ref : retirement.refs) {
      all.push_back(ref.hash);
      if (scheduler.IsHolder(site.run, ref.origin)) made_here.push_back(ref.hash);
    }
  });
  site.cache->RetireCopies(all);
  // A node that is alone cannot lose a child's blobs and live on.
  retirement.are_lineage && !driver_.alone() ? site.cache->RetireInTime(made_here) : site.cache->Retire(made_here);
}

void Transfers::OnCargo(NodeId from, ByteView bytes) {
  const Result<Cargo> cargo = FromWire<Cargo>(bytes);
  if (!cargo) return spdlog::warn("dropped a message from {}: {}", ToString(from), cargo.error().message);
  if (const auto site = driver_.FindSite(cargo->run)) {
    std::visit([&](const auto& body) { On(from, site, body); }, cargo->body);
  }
}

void Transfers::On(NodeId from, const std::shared_ptr<Site>& site, const BlobCargo& blob) {
  site->received_bytes += blob.bytes.size();
  const Result<Hash> hash = site->cache->PutCopy(blob.bytes);
  // With no room for it here, the attempts that wait for it had better fail, and be tried elsewhere.
  if (!hash) return site->blobs.Announce(HashBytes(blob.bytes), std::unexpected(hash.error()));
  driver_.Tell([&](Scheduler& scheduler) {
    scheduler.OnCargo(from);
    scheduler.OnBlobStored(site->run, *hash);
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

void Transfers::On(NodeId /*from*/, const std::shared_ptr<Site>& site, const FoldReply& reply) {
  site->folds.Announce(reply.request, reply);
}

}  // namespace tine::engine
