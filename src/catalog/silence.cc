#include "catalog/silence.h"

#include <algorithm>

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLate = 200ms;
constexpr SilenceDetector::Time::duration kLeastPingPatience = 700ms;
constexpr SilenceDetector::Time::duration kLeastPingPatienceInHaste = 250ms;
constexpr auto kProbeInterval = 500ms;
constexpr auto kLongestSilence = 20s;  // By then its lease has run out, or a request will find out again.

}  // namespace

SilenceDetector::Request SilenceDetector::OnSent(NodeId node, Time due, Temper temper) {
  return pending_.emplace(Request{++requests_}, Pending{node, due, temper}).first->first;
}

void SilenceDetector::OnPingEnded(NodeId node, bool answered, Time now) {
  Pulse& pulse = pulses_.at(node);
  if (answered) pulse.round_trip = now - *pulse.pinged;
  // The ping may have waited out a pause, and must not make the next pause take three times as long to notice.
  if (answered && silent_until_.erase(node) > 0) to_measure_.push_back(node);
  pulse.pinged.reset();
  pulse.next_probe = now + kProbeInterval;
}

SilenceDetector::Due SilenceDetector::Tick(Time now) {
  Due due{.pings = std::exchange(to_measure_, {})};
  for (const NodeId node : due.pings) pulses_.at(node).pinged = now;
  for (const auto& [request, pending] : pending_) {
    if (now - pending.due < kLate) continue;
    Pulse& pulse = pulses_[pending.node];
    const bool hasty = pending.temper == Temper::kHasty && silent_until_.empty();
    const Time::duration patience = hasty ? kLeastPingPatienceInHaste : kLeastPingPatience;
    if (!pulse.pinged) {
      pulse.pinged = now;
      due.pings.push_back(pending.node);
    } else if (now - *pulse.pinged >= std::max(patience, 3 * pulse.round_trip)) {
      due.given_up.push_back(request);
      silent_until_[pending.node] = now + kLongestSilence;
    }
  }
  for (const Request request : due.given_up) pending_.erase(request);
  std::erase_if(silent_until_, [&](const auto& silent) { return silent.second <= now; });
  for (const auto& [node, until] : silent_until_) {
    Pulse& pulse = pulses_.at(node);
    if (pulse.pinged || now < pulse.next_probe) continue;
    pulse.pinged = now;
    due.pings.push_back(node);
  }
  return due;
}

std::set<NodeId> SilenceDetector::silent() const {
  std::set<NodeId> nodes;
  for (const auto& [node, until] : silent_until_) nodes.insert(node);
  return nodes;
}

}  // namespace tine
