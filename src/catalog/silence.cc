#include "catalog/silence.h"

#include <algorithm>

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLate = 200ms;
constexpr SilenceDetector::Time::duration kLeastPingPatience = 700ms;

}  // namespace

SilenceDetector::Request SilenceDetector::OnSent(NodeId node, Time now) {
  return pending_.emplace(Request{++requests_}, Pending{node, now}).first->first;
}

void SilenceDetector::OnPingEnded(NodeId node, bool answered, Time now) {
  Pulse& pulse = pulses_.at(node);
  if (answered) pulse.round_trip = now - *pulse.pinged;
  pulse.pinged.reset();
}

SilenceDetector::Due SilenceDetector::Tick(Time now) {
  Due due;
  for (const auto& [request, pending] : pending_) {
    if (now - pending.sent < kLate) continue;
    Pulse& pulse = pulses_[pending.node];
    if (!pulse.pinged) {
      pulse.pinged = now;
      due.pings.push_back(pending.node);
    } else if (now - *pulse.pinged >= std::max(kLeastPingPatience, 3 * pulse.round_trip)) {
      due.given_up.push_back(request);
    }
  }
  for (const Request request : due.given_up) pending_.erase(request);
  return due;
}

}  // namespace tine
