#include "net/reply_pacer.h"

#include <algorithm>

namespace tine {

void ReplyPacer::Await(const std::string& user, std::size_t bytes, std::function<void(Permit)> begin) {
  {
    const MutexLock lock(mutex_);
    users_[user].waiters.push_back({bytes, std::move(begin)});
  }
  BeginThoseThatFit();
}

void ReplyPacer::Clear() {
  const MutexLock lock(mutex_);
  for (auto& [name, user] : users_) user.waiters.clear();
}

void ReplyPacer::BeginThoseThatFit() {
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

void ReplyPacer::Release(const std::string& user, std::size_t bytes) {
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
