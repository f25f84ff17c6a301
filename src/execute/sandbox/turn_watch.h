#pragma once

#include <chrono>
#include <mutex>

namespace tine {

class MonitorProcess;

// Whether the sandboxes that one thread waits for get any processor time. A process that has been stopped or frozen, or
// that its host starves, cannot say so itself; and how long a task has run says nothing, since it may just be long.
class TurnWatch {
 public:
  using Duration = std::chrono::nanoseconds;
  enum class Verdict : std::uint8_t {
    kMoving,
    kCrawling,  // It has had under an eighth of a processor, in the last stretch.
    kStopped,
  };
  struct Sight {
    Verdict verdict = Verdict::kMoving;
    // Since the last look. Both are zero unless a process has the turn, and one had it at an earlier look.
    Duration offered{};
    Duration used{};
  };

  static constexpr Duration kLongestStop = std::chrono::seconds(10);

  // While it lives, this thread's waits are watched.
  class Scope {
   public:
    explicit Scope(TurnWatch& watch);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    TurnWatch* outer_;
  };

  // While it lives, the process has the turn.
  class Turn {
   public:
    explicit Turn(const MonitorProcess& process);
    Turn(const Turn&) = delete;
    ~Turn();
  };

  // From any thread, a few times a second. A process that it finds stopped is killed.
  Sight Look(Duration since_last_look);

 private:
  void SetProcess(const MonitorProcess* process);
  void EndStretch();

  std::mutex mutex_;
  const MonitorProcess* process_ = nullptr;  // Null between turns.
  Duration cpu_seen_{};
  Duration stopped_for_{};
  Duration offered_{};  // In this stretch, and how much of that it used.
  Duration used_{};
  Verdict verdict_ = Verdict::kMoving;
};

}  // namespace tine
