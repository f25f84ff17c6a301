#pragma once

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <vector>

namespace tine::kernel {

using SignalSet = std::uint64_t;
inline constexpr int kLastSignal = 64;
constexpr SignalSet SetOf(auto... signals) { return ((SignalSet{1} << (signals - 1)) | ...); }
inline constexpr SignalSet kUnblockable = SetOf(SIGKILL, SIGSTOP);

// The signals that have been sent to a thread or a process, and not yet taken.
class PendingSignals {
 public:
  static inline std::uint64_t ever_added = 0;  // To any thread or process.

  SignalSet set() const { return set_; }

  bool HasTimer(int id) const {
    return std::ranges::any_of(
        queue_, [&](const siginfo_t& info) { return info.si_code == SI_TIMER && info.si_timerid == id; });
  }

  // Only real-time signals queue up. False if there are too many of those.
  bool Add(const siginfo_t& info) {
    constexpr int kFirstRealTime = 32;
    constexpr std::size_t kMostQueued = 4096;
    if (info.si_signo < kFirstRealTime ? (set_ & SetOf(info.si_signo)) != 0 : queue_.size() >= kMostQueued) {
      return info.si_signo < kFirstRealTime;
    }
    queue_.push_back(info);
    ++ever_added;
    set_ |= SetOf(info.si_signo);
    return true;
  }

  // The oldest of that number, which must be here.
  siginfo_t Take(int signal) {
    const auto has_number = [&](const siginfo_t& info) { return info.si_signo == signal; };
    const auto found = std::ranges::find_if(queue_, has_number);
    const siginfo_t info = *found;
    queue_.erase(found);
    if (std::ranges::none_of(queue_, has_number)) set_ &= ~SetOf(signal);
    return info;
  }

  void Discard(SignalSet signals) {
    std::erase_if(queue_, [&](const siginfo_t& info) { return (signals & SetOf(info.si_signo)) != 0; });
    set_ &= ~signals;
  }

 private:
  SignalSet set_ = 0;
  std::vector<siginfo_t> queue_;
};

}  // namespace tine::kernel
