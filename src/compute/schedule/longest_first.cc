#include "compute/schedule/longest_first.h"

#include <cmath>

#include "compute/schedule/speed.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFewChildren = 64;  // So few round trips do not show, however short the children are.
constexpr Duration kLongest = std::chrono::years(10);

double Nanoseconds(Duration time) { return static_cast<double>(time.count()); }

}  // namespace

LongestFirst::LongestFirst(Forecast forecast, const Indexes& pending, std::uint64_t slot_bytes)
    : forecast_(std::move(forecast)), slot_bytes_(slot_bytes) {
  std::vector<std::uint32_t> kinds = std::move(forecast_.kinds);
  for (std::uint32_t index = 0; index < kinds.size(); ++index) {
    if (forecast_.children[index].memory_bytes > slot_bytes_) kinds[index] = Kinds::kNone;
  }
  kinds_ = Kinds(std::move(kinds));
  double logarithms = 0;
  for (std::uint32_t index = 0; index < forecast_.children.size(); ++index) {
    logarithms += std::log(Nanoseconds(std::max(forecast_.children[index].time, Effort::kLeastTime)));
    if (boost::icl::contains(pending, index)) OnPending(index);
  }
  typical_ns_ = std::exp(logarithms / static_cast<double>(forecast_.children.size()));
}

std::optional<std::uint32_t> LongestFirst::Next(std::uint64_t most_bytes) const {
  std::optional<std::uint32_t> by_kind = kinds_.Next();
  if (by_kind && forecast_.children[*by_kind].memory_bytes > most_bytes) by_kind.reset();
  for (const auto& [rank, index] : pending_) {
    if (forecast_.children[index].memory_bytes > most_bytes) continue;
    return by_kind && Advertised(*by_kind).time > -rank ? by_kind : index;
  }
  return by_kind;
}

Effort LongestFirst::Expected(std::uint32_t index) const {
  if (forecast_.children.empty()) return {};
  return {.time = Scaled(Nanoseconds(Left(index))), .memory_bytes = forecast_.children[index].memory_bytes};
}

Effort LongestFirst::Advertised(std::uint32_t index) const {
  Effort effort = Expected(index);
  if (GoesByKind(index) && kinds_.IsSample(index)) effort.time = kLongest;
  return effort;
}

Duration LongestFirst::LengthOf(std::uint32_t index) const {
  if (kinds_.Has(index)) return kinds_.LengthOf(index);
  if (forecast_.children.empty() || (forecast_.is_guess && guessed_ns_ == 0)) return {};
  return Scaled(Nanoseconds(forecast_.children[index].time));
}

double LongestFirst::LengthRatio(std::uint32_t index) const {
  if (forecast_.children.empty()) return 1;
  // A forecast may excuse a node, but a wrong one must not blame it.
  return std::max(Nanoseconds(forecast_.children[index].time) / typical_ns_, 1.0);
}

void LongestFirst::OnPending(std::uint32_t index) {
  if (GoesByKind(index)) return kinds_.OnPending(index);
  if (forecast_.children.empty() || !IsLentAlone(index)) return;
  if (pending_.emplace(-Left(index), index).second) work_ns_ += Nanoseconds(Left(index));
}

void LongestFirst::OnGone(std::uint32_t index) {
  kinds_.OnGone(index);
  if (pending_.empty() || pending_.erase({-Left(index), index}) == 0) return;
  work_ns_ = pending_.empty() ? 0 : work_ns_ - Nanoseconds(Left(index));
}

void LongestFirst::OnCheckpoint(std::uint32_t index, Duration done, bool is_pending) {
  if (forecast_.children.empty() || forecast_.is_guess) return;
  OnGone(index);
  done = std::clamp<Duration>(done, 0s, kLongest);
  left_[index] = LeftOf(LengthOf(index), done);
  if (is_pending) OnPending(index);
}

void LongestFirst::OnFinished(std::uint32_t index, Duration took) {
  if (took <= 0s) return;
  kinds_.OnFinished(index, took);
  if (!forecast_.is_guess) return;
  guessed_ns_ += Nanoseconds(forecast_.children[index].time);
  taken_ns_ += Nanoseconds(took);
  while (!pending_.empty() && !IsLentAlone(pending_.rbegin()->second)) OnGone(pending_.rbegin()->second);
}

Duration LongestFirst::Left(std::uint32_t index) const {
  const auto left = left_.find(index);
  if (left != left_.end()) return left->second;
  return kinds_.Has(index) ? kinds_.LengthOf(index) : forecast_.children[index].time;
}

Duration LongestFirst::Scaled(double nanoseconds) const {
  const double scaled = guessed_ns_ > 0 ? nanoseconds * taken_ns_ / guessed_ns_ : nanoseconds;
  return Duration(static_cast<Duration::rep>(std::min(scaled, Nanoseconds(kLongest))));
}

bool LongestFirst::IsLentAlone(std::uint32_t index) const {
  const Effort expected = Expected(index);
  return expected.time >= Effort::kLeastTime || expected.memory_bytes > slot_bytes_ ||
         (forecast_.is_guess && forecast_.children.size() <= kFewChildren);
}

}  // namespace tine::schedule
