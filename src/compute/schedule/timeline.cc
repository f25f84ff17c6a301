#include "compute/schedule/timeline.h"

#include <algorithm>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Span::Kind;

constexpr std::size_t kMostLanes = 128;
constexpr auto kLongestSharedLease = 1s;  // Tasks that were lent together for longer may each be hanging.
// An attempt seems to have ended later than it did, by the time that its report spent on the way.
constexpr std::chrono::microseconds kReportDelay = 15ms;

bool WasGivenUp(Span::Kind kind) { return kind == kLost || kind == kSlow || kind == kError; }

// The children of one lease are lent together, and given up together.
bool AreOneLease(const Span& a, const Span& b) {
  return a.kind >= kRunning && a.kind == b.kind && a.node == b.node && a.start == b.start && a.length == b.length;
}

}  // namespace

void TimelineBuilder::Add(const TaskId& task, NodeId node, Span::Kind kind, Time start, Time end) {
  Span span{task, node, kind, Since(start), Since(end) - Since(start)};
  span.kind = Classify(span);
  Place(std::move(span));
}

void TimelineBuilder::Merge(const Timeline& theirs, Time now) {
  for (Span span : theirs.spans) {
    span.start = std::clamp(span.start + Since(now) - theirs.length, 0us, Since(now));
    span.length = std::min(span.length, Since(now) - span.start);
    Place(std::move(span));
  }
}

Timeline TimelineBuilder::Take(Time now) {
  lanes_.clear();
  timeline_.length = Since(now);
  return std::exchange(timeline_, {});
}

std::chrono::microseconds TimelineBuilder::Since(Time time) const {
  return std::chrono::floor<Microseconds>(std::max(time, origin_) - origin_);
}

Span::Kind TimelineBuilder::Classify(const Span& span) {
  if (WasGivenUp(span.kind) && given_up_.size() < kMostSpans) given_up_.insert_or_assign(span.task, span);
  const auto earlier = span.kind == kFinished ? given_up_.extract(span.task) : decltype(given_up_)::node_type();
  if (!earlier) return span.kind;
  const Span& first = earlier.mapped();
  // It may be the very attempt that was given up.
  if (first.kind != kError && first.node == span.node && span.start < first.end()) return kFinished;
  return first.kind == kSlow ? kBackup : kRetry;
}

void TimelineBuilder::Place(Span span) {
  if (!timeline_.complete) return;
  std::vector<Span>& spans = timeline_.spans;
  std::vector<std::uint32_t>& lanes = lanes_[span.node];
  const bool may_share = span.length < kLongestSharedLease || lanes.size() >= kMostLanes;
  if (may_share && !spans.empty() && AreOneLease(spans.back(), span)) {
    return void(spans.back().attempts += span.attempts);
  }

  const Microseconds slack = std::min(kReportDelay, span.length / 2 + 2ms);
  const auto gap = [&](std::uint32_t last) { return span.start - spans[last].end(); };
  auto lane = std::ranges::min_element(
      lanes, {}, [&](std::uint32_t last) { return std::pair(gap(last) < -slack, std::chrono::abs(gap(last))); });
  if (lane == lanes.end() || (gap(*lane) < -slack && lanes.size() < kMostLanes)) {
    lane = lanes.insert(lanes.end(), 0);
  } else {
    Span& last = spans[*lane];
    const Microseconds end = std::max(span.end(), last.end());
    if (last.kind == span.kind && std::max({last.length, span.length, gap(*lane)}) < grain_) {
      last.length = end - last.start;
      last.attempts += span.attempts;
      return;
    }
    span.start = std::max(span.start, last.end());
    span.length = end - span.start;
  }
  span.lane = static_cast<std::uint8_t>(lane - lanes.begin());
  *lane = static_cast<std::uint32_t>(spans.size());
  spans.push_back(std::move(span));
  if (spans.size() > kMostSpans) Coarsen();
}

void TimelineBuilder::Coarsen() {
  std::vector<Span> spans = std::exchange(timeline_.spans, {});
  Microseconds total{};
  for (const Span& span : spans) total += span.length;
  grain_ = std::max<Microseconds>(2 * grain_, 4 * total / std::ssize(spans));
  lanes_.clear();
  for (Span& span : spans) {
    if (timeline_.spans.size() < kMostSpans) Place(std::move(span));
  }
  timeline_.complete = timeline_.spans.size() < kMostSpans * 9 / 10;
}

}  // namespace tine
