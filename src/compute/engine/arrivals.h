#pragma once

#include <memory>
#include <unordered_map>

#include "base/hash.h"
#include "compute/engine/mailbox.h"

namespace tine::engine {

// Where the threads that wait for the same thing to reach their node meet. Thread-safe.
template <class T>
class Arrivals {
 public:
  using Arrival = std::shared_ptr<Mailbox<T>>;

  Arrival Expect(const Hash& key) {
    const std::lock_guard lock(mutex_);
    const auto [entry, first] = expected_.try_emplace(key);
    if (first) entry->second = std::make_shared<Mailbox<T>>();
    return entry->second;
  }

  void Announce(const Hash& key, T outcome) {
    std::unique_lock lock(mutex_);
    const auto entry = expected_.extract(key);
    lock.unlock();
    if (entry) entry.mapped()->Post(std::move(outcome));
  }

 private:
  std::mutex mutex_;
  std::unordered_map<Hash, Arrival> expected_;
};

}  // namespace tine::engine
