#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"

namespace tine {

// Makes clients' large requests, or those for large replies, wait until earlier ones are done with. So a crowd of them
// keeps within a bound, and nobody is hung up on. Thread-safe.
class Pacer {
 public:
  // Its bytes count until the last copy is gone.
  using Permit = std::shared_ptr<void>;

  explicit Pacer(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Calls `begin`, which must not block, now or when a Permit goes. The user who has least goes first, and one who has
  // none never waits.
  void Await(const std::string& user, std::size_t bytes, std::function<void(Permit)> begin,
             const void* asker = nullptr);
  // Forgets what that asker waits for. Otherwise requests whose clients have gone could pile up without end.
  void Withdraw(const std::string& user, const void* asker);
  // Forgets those that wait.
  void Clear();

 private:
  struct Waiter {
    std::size_t bytes = 0;
    std::function<void(Permit)> begin;
    const void* asker = nullptr;
  };
  struct User {
    std::size_t bytes = 0;
    std::deque<Waiter> waiters;
  };

  void BeginThoseThatFit();
  void Release(const std::string& user, std::size_t bytes);

  const std::size_t capacity_bytes_;
  Mutex mutex_;
  std::size_t bytes_ GUARDED_BY(mutex_) = 0;
  std::map<std::string, User> users_ GUARDED_BY(mutex_);
};

}  // namespace tine
