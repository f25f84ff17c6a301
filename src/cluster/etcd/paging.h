#pragma once

#include <algorithm>
#include <span>

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// etcd limits a page by its number of entries alone. This many are a small page, however large each is.
inline constexpr std::size_t kSafePageEntries = 16;
inline constexpr std::size_t kLeastPageEntries = 2;
inline constexpr std::size_t kMostPageEntries = 1000;

// How many entries to ask for, if they are like these.
inline std::size_t EntriesPerPage(std::span<const Entry> sample) {
  constexpr std::size_t kPageBytes = 2 << 20;
  std::size_t bytes = 1;
  for (const Entry& entry : sample) bytes += entry.value.size();
  return std::clamp<std::size_t>(kPageBytes * sample.size() / bytes, kLeastPageEntries, kMostPageEntries);
}

}  // namespace tine::etcd
