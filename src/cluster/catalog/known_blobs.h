#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <span>

#include "base/mutex.h"
#include "data/store/file.h"
#include "net/user.h"

namespace tine {

// The blobs that each user is known to have: those that they have sent to this node, and those of files that they may
// read. A hash proves nothing, since it can be seen or guessed. So a user is given only these blobs, is told of no
// other that it is here, and can make a run only of them.
//
// It is in memory, and bounded. What it forgets is sent, or found in its run, again. Thread-safe; calls that take files
// read their index blobs.
class KnownBlobs {
 public:
  // Beyond `capacity` in all, the user who has the most loses the older half.
  KnownBlobs(BlobSource& source, std::size_t capacity);

  void Add(const User& user, std::span<const Hash> blobs);
  bool Has(const User& user, const Hash& blob);

  // Adds the blobs of files that the user may read, and takes them out of `sought`, if that is given. Then it stops
  // once that is empty.
  void AddBlobsOf(const User& user, std::span<const FileRef> files, std::vector<Hash>* sought = nullptr);
  // Makes HasFile true, without reading anything.
  void AddFile(const User& user, const FileRef& file);
  // Whether they have every blob of it.
  bool HasFile(const User& user, const FileRef& file);

  // For when a run has changed hands. What users have sent stays theirs.
  void ForgetWhatWasReadable() { ++round_; }

 private:
  // Salted, so that nobody can make a blob that has the key of another.
  using Key = std::uint64_t;
  struct Generations {
    boost::unordered_flat_set<Key> newer;
    boost::unordered_flat_set<Key> older;
  };

  Key KeyFor(std::string_view kind, const auto& name) const {
    return std::hash<Hash>()(HashValues(kind, salt_, round_.load(), name));
  }
  Key KeyOfSent(const Hash& blob) const { return std::hash<Hash>()(HashValues("sent", salt_, blob)); }
  void Insert(const User& user, std::span<const Key> keys);
  bool Contains(const User& user, Key key);
  void Age(Generations& keys) REQUIRES(mutex_);

  BlobSource& source_;
  const std::size_t capacity_;
  const Hash salt_;
  std::atomic<std::uint64_t> round_ = 0;  // The keys of earlier ones match nothing, and age away.
  Mutex mutex_;
  std::map<User, Generations> by_user_ GUARDED_BY(mutex_);
  std::size_t size_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tine
