#pragma once

#include <cstdint>
#include <vector>

#include "base/mutex.h"

namespace tine {

// Which checksum each page of a file has, as the only process that writes the file remembers it. A page's own checksum
// passes an older version of it, or another page; this does not. It takes 8 bytes a page. Thread-safe.
class PageLedger {
 public:
  static constexpr std::uint64_t kUnknown = 0;

  void Note(std::uint64_t page, std::uint64_t checksum) {
    const MutexLock lock(mutex_);
    if (page >= checksums_.size()) checksums_.resize(page + 1, kUnknown);
    checksums_[page] = checksum;
    DropUnknownTail();
  }

  void Truncate(std::uint64_t pages) {
    const MutexLock lock(mutex_);
    if (pages < checksums_.size()) checksums_.resize(pages);
    DropUnknownTail();
  }

  // Up to the last page that it knows.
  std::uint64_t size() const {
    const MutexLock lock(mutex_);
    return checksums_.size();
  }

  bool Knows(std::uint64_t page) const { return Find(page) != kUnknown; }

  bool Allows(std::uint64_t page, std::uint64_t checksum) const {
    const std::uint64_t noted = Find(page);
    return noted == kUnknown || noted == checksum;
  }

 private:
  void DropUnknownTail() REQUIRES(mutex_) {
    while (!checksums_.empty() && checksums_.back() == kUnknown) checksums_.pop_back();
  }

  std::uint64_t Find(std::uint64_t page) const {
    const MutexLock lock(mutex_);
    return page < checksums_.size() ? checksums_[page] : kUnknown;
  }

  mutable Mutex mutex_;
  std::vector<std::uint64_t> checksums_ GUARDED_BY(mutex_);
};

// A page is numbered by its offset in its file, divided by the size of a page.
struct IndexLedgers {
  PageLedger database;
  PageLedger log;
};

}  // namespace tine
