// Which attempts of a run were where, and when. It is for people to look at: no decision and no hash depends on it.
#pragma once

#include <chrono>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/task_id.h"

namespace tine {

// An attempt, as the owner of its fork saw it; or several short ones that followed each other.
struct Span {
  enum class Kind : std::uint8_t {
    kFinished,
    kRetry,   // Finished, after an attempt or its data was lost.
    kBackup,  // Finished, in place of an attempt on a slow node.
    kRunning,
    kLost,     // Given up, since its node fell silent.
    kSlow,     // Given up, since its node was slow.
    kError,    // Its node could not run it.
    kStopped,  // Its result was no longer needed.
    kLast = kStopped,
  };

  TaskId task;  // The first, if there are several.
  NodeId node{};
  Kind kind = Kind::kFinished;
  std::chrono::microseconds start{};
  std::chrono::microseconds length{};
  std::uint32_t attempts = 1;
  std::uint8_t lane = 0;  // The spans of one lane of a node do not overlap.
  TINE_FIELDS(task, node, kind, start, length, attempts, lane)

  std::chrono::microseconds end() const { return start + length; }
  // So that no sum of these times overflows.
  static bool IsTime(std::chrono::microseconds time) { return time.count() >= 0 && time <= std::chrono::years(100); }
  bool Valid() const { return IsTime(start) && IsTime(length); }
};

struct Timeline {
  std::vector<Span> spans;
  std::chrono::microseconds length{};  // Its times count from when the node that made it heard of the run.
  bool complete = true;                // Otherwise it was full, and later spans were left out.
  TINE_FIELDS(spans, length, complete)
  bool Valid() const { return Span::IsTime(length); }
};

// Makes a Timeline of bounded size. Attempts that are shorter than its grain share a span, and the grain coarsens when
// there are too many spans. Times are by the scheduler's clock.
class TimelineBuilder {
 public:
  using Time = std::chrono::nanoseconds;
  static constexpr std::size_t kMostSpans = 100'000;

  explicit TimelineBuilder(Time origin) : origin_(origin) {}

  // kFinished becomes kRetry or kBackup if an earlier attempt at the task was given up.
  void Add(const TaskId& task, NodeId node, Span::Kind kind, Time start, Time end);
  // Adds what another node has just taken from its own builder.
  void Merge(const Timeline& theirs, Time now);
  // Leaves no spans behind.
  Timeline Take(Time now);

 private:
  using Microseconds = std::chrono::microseconds;

  Microseconds Since(Time time) const;
  Span::Kind Classify(const Span& span);
  void Place(Span span);
  void Coarsen();

  Time origin_;
  Microseconds grain_{2000};
  Timeline timeline_;
  std::map<NodeId, std::vector<std::uint32_t>> lanes_;  // The position of each one's last span.
  std::map<TaskId, Span> given_up_;                     // Until the task finishes.
};

}  // namespace tine
