#include "compute/schedule/kinds.h"

#include "compute/schedule/pace.h"

namespace tine::schedule {
namespace {

constexpr Duration kLongest = std::chrono::days(30);  // Whatever other nodes say.

}  // namespace

Kinds::Kinds(std::vector<std::uint32_t> kind_of) : kind_of_(std::move(kind_of)) {
  for (const std::uint32_t kind : kind_of_) {
    if (kind != kNone && kind >= kinds_.size()) kinds_.resize(kind + 1);
  }
}

std::optional<std::uint32_t> Kinds::Next() const {
  if (order_.empty()) return std::nullopt;
  return boost::icl::first(kinds_[order_.begin()->second].pending);
}

Duration Kinds::work() const {
  return std::chrono::round<Duration>(std::clamp<Seconds>(work_, Seconds(), Remainder::kMost));
}

template <class Change>
void Kinds::Update(std::uint32_t index, Change change) {
  if (!Has(index)) return;
  Kind& kind = kinds_[kind_of_[index]];
  Count(kind_of_[index], -1);
  change(kind);
  // Those that are still running have added their time, but no end.
  kind.length = std::chrono::round<Duration>(std::min<Seconds>(kind.worked / std::max(kind.ended, 1U), kLongest));
  Count(kind_of_[index], 1);
}

void Kinds::Count(std::uint32_t number, int sign) {
  const Kind& kind = kinds_[number];
  const bool is_untried = IsUntried(kind);
  if (!is_untried && (kind.pending_count == 0 || kind.length < Pace::kLong)) return;
  const std::pair place(is_untried ? Duration::min() : -kind.length, number);
  if (sign > 0) order_.insert(place);
  if (sign < 0) order_.erase(place);
  const std::int64_t count = sign * (is_untried ? 1 : std::int64_t{kind.pending_count});
  size_ += count;
  work_ = order_.empty() ? Seconds() : work_ + (count * Seconds(kind.length));
}

void Kinds::OnPending(std::uint32_t index) {
  Update(index, [&](Kind& kind) {
    kind.pending_count += boost::icl::contains(kind.pending, index) ? 0 : 1;
    kind.pending.add(index);
  });
}

void Kinds::OnGone(std::uint32_t index) {
  Update(index, [&](Kind& kind) {
    kind.pending_count -= boost::icl::contains(kind.pending, index) ? 1 : 0;
    kind.pending.subtract(index);
    kind.is_tried = true;
  });
}

void Kinds::OnWorked(std::uint32_t index, Duration done) {
  Update(index, [&](Kind& kind) {
    Duration& known = running_[index];
    const Duration more = std::max(std::min(done, kLongest) - known, Duration());
    known += more;
    kind.worked += more;
  });
}

void Kinds::OnFinished(std::uint32_t index, Duration took) {
  Update(index, [&](Kind& kind) {
    if (const auto known = running_.extract(index)) kind.worked -= known.mapped();
    kind.worked += std::min(took, kLongest);
    ++kind.ended;
  });
}

}  // namespace tine::schedule
