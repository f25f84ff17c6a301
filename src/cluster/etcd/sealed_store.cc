#include "cluster/etcd/sealed_store.h"

#include <algorithm>

#include "base/hash.h"

namespace tine::etcd {
namespace {

constexpr std::size_t kChecksumBytes = 16;
// Enough for a tombstone or a weight, which are kept nowhere else. The time grows with the square.
constexpr std::size_t kMostCorrectedBytes = 160;

std::string Checksum(std::string_view key, std::string_view value) {
  const Hash hash = HashValues("etcd", AsBytes(key), AsBytes(value));
  return {hash.bytes.begin(), hash.bytes.begin() + kChecksumBytes};
}

bool IsSealedFor(std::string_view key, std::string_view sealed) {
  return sealed.size() >= kChecksumBytes &&
         sealed.ends_with(Checksum(key, sealed.substr(0, sealed.size() - kChecksumBytes)));
}

// Those that differ from `text` in one byte.
void ForEachNeighbour(std::string text, const std::function<void(const std::string&)>& visit) {
  for (char& byte : text) {
    for (const char right = byte++; byte != right; ++byte) visit(text);
  }
}

std::optional<std::string> AsWritten(std::string_view key, const std::string& sealed) {
  if (IsSealedFor(key, sealed)) return sealed;
  std::optional<std::string> written;
  if (sealed.size() > kMostCorrectedBytes) return written;
  ForEachNeighbour(sealed, [&](const std::string& guess) {
    if (!written && IsSealedFor(key, guess)) written = guess;
  });
  return written;
}

}  // namespace

Result<Correction> SealedStore::Correct(const std::string& key, Strays strays) {
  const std::string whole = key_prefix_ + key;
  const std::optional<Entry> found = TRY(store_.Read(whole));
  const Unchanged as_found{whole, found ? found->modified : 0};
  if (found && (found->key != whole || !IsSealedFor(whole, found->value))) {
    const std::optional<std::string> written = AsWritten(whole, found->value);
    if (!written) return Correction::kImpossible;
    return TRY(store_.Commit({{as_found}, {Put{whole, *written}}})).succeeded ? Correction::kMade : Correction::kNone;
  }
  if (strays == Strays::kIgnore) return Correction::kNone;
  const std::vector<Entry> all = TRY(FindStrays(whole));
  if (all.empty()) return Correction::kNone;
  const Entry& stray = *std::ranges::max_element(all, {}, &Entry::modified);
  Transaction move{{as_found, {stray.key, stray.modified}}, {Delete{stray.key}}};
  if (stray.modified > as_found.modified) move.then.emplace_back(Put{whole, stray.value});
  return TRY(store_.Commit(move)).succeeded ? Correction::kMade : Correction::kNone;
}

// The checksum proves under which key a value was written.
Result<std::vector<Entry>> SealedStore::FindStrays(const std::string& key) {
  std::vector<Transaction> reads(1);
  ForEachNeighbour(key, [&](const std::string& neighbour) {
    if (reads.back().then.size() == Transaction::kMaxOperations) reads.emplace_back();
    reads.back().then.emplace_back(Get{neighbour});
  });
  std::vector<Entry> strays;
  for (const Transaction& read : reads) {
    for (Entry& entry : TRY(store_.Commit(read)).entries) {
      if (IsSealedFor(key, entry.value)) strays.push_back(std::move(entry));
    }
  }
  return strays;
}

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
