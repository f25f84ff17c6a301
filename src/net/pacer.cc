#include "net/pacer.h"

#include <algorithm>

namespace tine {

void Pacer::Await(const std::string& user, std::size_t bytes, std::function<void(Permit)> begin, const void* asker) {
  {
    const MutexLock lock(mutex_);
    users_[user].waiters.push_back({bytes, std::move(begin), asker});
  }
  BeginThoseThatFit();
}

void Pacer::Withdraw(const std::string& user, const void* asker) {
  Waiter gone;  // What it holds is freed outside the lock.
  {
    const MutexLock lock(mutex_);
    const auto found = users_.find(user);
    if (found == users_.end()) return;
    std::deque<Waiter>& waiters = found->second.waiters;
    const auto waiter = std::ranges::find(waiters, asker, &Waiter::asker);
    if (waiter == waiters.end()) return;
    gone = std::move(*waiter);
    waiters.erase(waiter);
  }
  Release(user, 0);  // The next may be smaller.
}

void Pacer::Clear() {
  const MutexLock lock(mutex_);
  for (auto& [name, user] : users_) user.waiters.clear();
}

void Pacer::BeginThoseThatFit() {
  while (true) {
    Waiter next;
    std::string name;
    {
      const MutexLock lock(mutex_);
      const auto least = std::ranges::min_element(
          users_, {}, [](const auto& one) { return std::pair(one.second.waiters.empty(), one.second.bytes); });
      if (least == users_.end() || least->second.waiters.empty()) return;
      User& user = least->second;
      if (user.bytes > 0 && bytes_ + user.waiters.front().bytes > capacity_bytes_) return;
      name = least->first;
      next = std::move(user.waiters.front());
      user.waiters.pop_front();
      user.bytes += next.bytes;
      bytes_ += next.bytes;
    }
    next.begin(Permit(this, [this, name, bytes = next.bytes](void* /*pacer*/) { Release(name, bytes); }));
  }
}

void Pacer::Release(const std::string& user, std::size_t bytes) {
  {
    const MutexLock lock(mutex_);
    bytes_ -= bytes;
    User& released = users_[user];
    released.bytes -= bytes;
    if (released.bytes == 0 && released.waiters.empty()) users_.erase(user);
  }
  BeginThoseThatFit();
}

}  // namespace tine
