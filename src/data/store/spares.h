#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <mutex>
#include <shared_mutex>

namespace tine {

// All of a node's memory that holds nothing, and is kept only because fresh memory is dear. Its holders count it among
// the budget's frames, so no run is blamed for it, and it goes before any blob is evicted. Thread-safe.
class Spares {
 public:
  // Gives some memory back to the host, or returns false. It is called from any thread, and by several at once.
  using GiveBackSome = std::function<bool()>;

  class Holder {
   public:
    Holder(Spares& spares, GiveBackSome give_back) : spares_(spares) {
      const std::lock_guard lock(spares_.mutex_);
      entry_ = spares_.holders_.insert(spares_.holders_.end(), std::move(give_back));
    }
    Holder(const Holder&) = delete;
    ~Holder() {
      const std::lock_guard lock(spares_.mutex_);
      spares_.holders_.erase(entry_);
    }

   private:
    Spares& spares_;
    std::list<GiveBackSome>::iterator entry_;
  };

  // False if there is none.
  bool GiveBack() {
    const std::shared_lock lock(mutex_);
    return std::ranges::any_of(holders_, [](const GiveBackSome& give_back) { return give_back(); });
  }

 private:
  std::shared_mutex mutex_;
  std::list<GiveBackSome> holders_;
};

}  // namespace tine
