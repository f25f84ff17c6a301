#include "etcd/sealed_store.h"

#include <algorithm>

#include "base/hash.h"

namespace tine::etcd {
namespace {

constexpr std::size_t kChecksumBytes = 16;

std::string Checksum(std::string_view key, std::string_view value) {
  const Hash hash = HashValues("etcd", AsBytes(key), AsBytes(value));
  return {hash.bytes.begin(), hash.bytes.begin() + kChecksumBytes};
}

}  // namespace

Result<Outcome> SealedStore::Commit(const Transaction& transaction) {
  Transaction sealed = transaction;
  for (Unchanged& condition : sealed.conditions) condition.key.insert(0, key_prefix_);
  Seal(sealed.then);
  Seal(sealed.otherwise);
  Outcome outcome = TRY(store_.Commit(sealed));
  Unseal(outcome.entries);
  return outcome;
}

std::unique_ptr<Watch> SealedStore::WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) {
  return store_.WatchPrefix(key_prefix_ + prefix, [this, prefix, handler = std::move(handler)](Changes changes) {
    Unseal(changes.written);
    for (std::string& key : changes.deleted) key.erase(0, key_prefix_.size());
    // Events come from one member alone, whereas a listing may be had from a sound one.
    const auto is_damaged = [](const Entry& entry) { return entry.damaged.has_value(); };
    if (!changes.reset && std::ranges::any_of(changes.written, is_damaged)) {
      if (Result<Outcome> all = List(prefix)) changes = {true, all->revision, std::move(all->entries)};
    }
    handler(changes);
  });
}

void SealedStore::Seal(std::vector<Operation>& operations) const {
  for (Operation& operation : operations) {
    std::visit([&](auto& any) { any.key.insert(0, key_prefix_); }, operation);
    if (auto* put = std::get_if<Put>(&operation)) put->value += Checksum(put->key, put->value);
  }
}

void SealedStore::Unseal(std::vector<Entry>& entries) const {
  for (Entry& entry : entries) {
    const std::size_t size = entry.value.size() - std::min(entry.value.size(), kChecksumBytes);
    const std::string checksum = entry.value.substr(size);
    entry.value.resize(size);
    if (checksum != Checksum(entry.key, entry.value)) entry.damaged = std::exchange(entry.value, {});
    entry.key.erase(0, key_prefix_.size());
  }
}

}  // namespace tine::etcd
