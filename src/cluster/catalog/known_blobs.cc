#include "cluster/catalog/known_blobs.h"

#include <algorithm>
#include <random>

namespace tine {
namespace {

constexpr std::string_view kBlob = "blob";
constexpr std::string_view kWholeFile = "whole file";
// It goes in before the file's blobs and is never renewed without them, so it is forgotten no later than any of them.
constexpr std::string_view kListedFile = "listed file";

Hash DrawSalt() {
  Hash salt;
  std::random_device entropy;
  std::ranges::generate(salt.bytes, std::ref(entropy));
  return salt;
}

}  // namespace

KnownBlobs::KnownBlobs(BlobSource& source, std::size_t capacity)
    : source_(source), capacity_(capacity), salt_(DrawSalt()) {}

void KnownBlobs::Add(const User& user, std::span<const Hash> blobs) {
  for (const Hash& blob : blobs) Insert(user, std::array{KeyOfSent(blob)});
}

bool KnownBlobs::Has(const User& user, const Hash& blob) {
  return Contains(user, KeyOfSent(blob)) || Contains(user, KeyFor(kBlob, blob));
}

void KnownBlobs::AddBlobsOf(const User& user, std::span<const FileRef> files, std::vector<Hash>* sought) {
  for (const FileRef& file : files) {
    if (sought != nullptr && sought->empty()) return;
    std::vector keys = {KeyFor(kListedFile, file)};
    if (Contains(user, keys[0])) continue;
    const Result<std::vector<Hash>> blobs = FileReader(source_, file).ListBlobs();
    if (!blobs) continue;  // It is damaged, or elsewhere.
    for (const Hash& blob : *blobs) {
      keys.push_back(KeyFor(kBlob, blob));
      if (sought != nullptr) std::erase(*sought, blob);
    }
    Insert(user, keys);
  }
  // Another thread may have listed their file meanwhile.
  if (sought != nullptr) std::erase_if(*sought, [&](const Hash& blob) { return Has(user, blob); });
}

void KnownBlobs::AddFile(const User& user, const FileRef& file) { Insert(user, std::array{KeyFor(kWholeFile, file)}); }

bool KnownBlobs::HasFile(const User& user, const FileRef& file) {
  if (file.size == 0) return true;
  if (!Contains(user, KeyFor(kWholeFile, file))) {
    const auto has = [&](const Hash& blob) { return Has(user, blob); };
    if (!has(file.root)) return false;
    const Result<std::vector<Hash>> blobs = FileReader(source_, file).ListBlobs();
    if (!blobs || !std::ranges::all_of(*blobs, has)) return false;
  }
  AddFile(user, file);
  return true;
}

void KnownBlobs::Insert(const User& user, std::span<const Key> keys) {
  const auto size_of = [](const auto& one) { return one.second.newer.size() + one.second.older.size(); };
  const MutexLock lock(mutex_);
  Generations& own = by_user_[user];
  for (const Key key : keys) {
    size_ += own.newer.insert(key).second;
    if (own.newer.size() >= capacity_ / 2) Age(own);
    while (size_ > capacity_) Age(std::ranges::max_element(by_user_, {}, size_of)->second);
  }
}

bool KnownBlobs::Contains(const User& user, Key key) {
  const MutexLock lock(mutex_);
  const auto own = by_user_.find(user);
  return own != by_user_.end() && (own->second.newer.contains(key) || own->second.older.contains(key));
}

void KnownBlobs::Age(Generations& keys) {
  size_ -= keys.older.size();
  keys.older = std::exchange(keys.newer, {});
}

}  // namespace tine
