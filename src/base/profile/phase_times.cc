#include "base/profile/phase_times.h"

#include <algorithm>

namespace tine {
namespace {

using enum Phase;
using Duration = PhaseTimes::Duration;

constexpr std::array kNodePhases = {kPaging, kMerging, kOverhead};

// `time` times `numerator` over `denominator`.
Duration Scale(Duration time, Duration numerator, Duration denominator) {
  if (denominator <= Duration()) return {};
  const double ratio = static_cast<double>(numerator.count()) / static_cast<double>(denominator.count());
  return std::chrono::duration_cast<Duration>(time * ratio);
}

Duration OnNode(const PhaseTimes& times) { return times[kPaging] + times[kMerging] + times[kOverhead]; }

// Their part of what went on the kernel and on passing the turn. The kernel also serves faults that the node never
// sees.
Duration CostOfCalls(Duration switching, const ProcessorTime& used) {
  constexpr Duration kDearestCall = std::chrono::microseconds(30);
  const Duration most = kDearestCall * used.calls;
  return std::min(most, Scale(switching, most, kDearestCall * (used.calls + used.faults)));
}

}  // namespace

PhaseTimes& PhaseTimes::operator+=(const PhaseTimes& more) {
  for (const Phase phase : kPhases) (*this)[phase] += more[phase];
  return *this;
}

PhaseTimes& PhaseTimes::operator-=(const PhaseTimes& less) {
  for (const Phase phase : kPhases) (*this)[phase] -= less[phase];
  return *this;
}

Duration PhaseTimes::own() const { return (*this)[kProgram] + OnNode(*this) + (*this)[kStalled] + (*this)[kData]; }

bool PhaseTimes::Valid() const {
  return std::ranges::all_of(times_, [](Duration time) { return time >= Duration(); });
}

PhaseTimes Apportion(const PhaseTimes& part, const PhaseTimes& whole, const ProcessorTime& used) {
  // Either side may spin while the other has the turn, so processor time can exceed the wall clock's.
  const Duration sandbox = std::min(used.program + used.kernel, whole[kProgram]);
  const Duration node = std::min(used.node, whole[kProgram] - sandbox + OnNode(whole));
  // What the node's thread used beyond its own phases went on passing the turn, on the sandbox's side of the clock.
  const Duration passing = std::max(node - OnNode(whole), Duration());

  PhaseTimes times = part;
  const Duration in_sandbox = Scale(part[kProgram], sandbox, whole[kProgram]);
  const Duration in_kernel = Scale(in_sandbox, used.kernel, used.program + used.kernel);
  times[kProgram] = in_sandbox - in_kernel;
  for (const Phase phase : kNodePhases) times[phase] = Scale(part[phase], node - passing, OnNode(whole));
  const Duration switching = in_kernel + Scale(part[kProgram], passing, whole[kProgram]);
  const Duration calling = Scale(switching, CostOfCalls(used.kernel + passing, used), used.kernel + passing);
  times[kOverhead] += calling;
  times[kPaging] += switching - calling;
  times[kStalled] = std::max(times[kStalled] + part.own() - times.own(), Duration());
  return times;
}

}  // namespace tine
