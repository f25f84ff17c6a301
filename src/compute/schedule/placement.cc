#include "compute/schedule/placement.h"

#include <numeric>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
namespace icl = boost::icl;

// Less than this comes with the round trips that any child needs.
constexpr std::uint64_t kLeastBytes = 16 << 10;
// Data matters if moving it would add a fiftieth to a child's time.
constexpr int kTimePerMove = 50;
constexpr std::uint64_t kFewestSamples = 16;
constexpr std::uint32_t kMostSamples = 256;
// Of a fork. A source so near to the expected one may be only a neighbour that was mapped along with it.
constexpr double kNearFraction = 0.04;
constexpr std::uint32_t kMostLookUps = 4096;  // For one fork's homes.
// Results of later stretches wait for their join until the first stretch has ended.
constexpr Duration kLongestStretch = 1s;
// Unless a theft has shown that it costs more. Bytes overstate that if the children share them.
constexpr Duration kDearestGuessedMove = 50ms;
// A loan this old is no longer queued on its node.
constexpr Duration kLongestLoan = 100ms;
constexpr int kSlowLoanFactor = 4;

void AddToMean(Duration& mean, Duration sample) { mean = mean == 0s ? sample : mean + (sample - mean) / 4; }

}  // namespace

Placement::Placement(Link& link, const Lineage& lineage, const ForkSpec& fork, const Indexes& pending)
    : link_(link), lineage_(lineage), fork_(fork), pending_(pending), payoff_(link, fork.count) {}

void Placement::FollowData(const Placement& earlier, bool alike, std::uint64_t fresh_bytes) {
  alike_ = alike;
  earlier_bytes_each_ = earlier.BytesEach() * earlier.fork_.count / fork_.count;
  if (alike) {
    each_ = earlier.each_;
    earlier_move_ = earlier.balance_.moving_time() > 0s ? earlier.earlier_move_ : earlier.times().move * 7 / 8;
  }
  const bool is_replaced = 2 * earlier.from_parent_ > earlier.finished_ && 2 * fresh_bytes > earlier.most_bytes_;
  if (is_replaced) {
    earlier_bytes_each_ = 0;
  } else if (UsesHomes()) {
    Layout layout = LayoutAlong(SourceLine::Proportional(fork_.count, earlier.fork_.first_child, earlier.fork_.count));
    if (alike) balance_ = earlier.balance_.Next(layout, TimeToMove(BytesEach()), link_.options().slots);
    SetHomes(layout);
  }
}

void Placement::FollowPayoff(const Placement& earlier) {
  payoff_.Follow(earlier.payoff_, placed_.empty() ? 0 : earlier_bytes_each_ * fork_.count);
}

bool Placement::HasData() const { return BytesEach() >= kLeastBytes; }

bool Placement::HasWorkFor(NodeId node) const {
  if (node != link_.self() && (IsKeptHere() || (!homes_.CountOf(node) && payoff_.IsBurden(node)))) return false;
  if (IsKeptHere() || homes_.CountOf(node) > 0 || icl::length(homes_.all()) < icl::length(pending_)) return true;
  return homes_.BestTheft(times(), link_.now()).has_value();
}

bool Placement::IsMeantForAnother(std::uint32_t index) const {
  return !IsKeptHere() && icl::contains(homes_.all(), index) && !homes_.Has(link_.self(), index);
}

Indexes Placement::Take(NodeId node, std::uint32_t slots, std::uint64_t most) {
  if (IsKeptHere() || !UsesHomes()) return {};
  if (homes_.CountOf(node) == 0) {
    if (const Indexes homeless = pending_ - homes_.all(); !homeless.empty()) {
      std::uint64_t stretch = fork_.count / (link_.peers().live().size() + 1);
      if (each_ > 0s) stretch = std::min<std::uint64_t>(stretch, kLongestStretch * slots / each_);
      // A node whose children wait for the owner's data must come back for each few, so that it can be refused.
      if (placed_.empty() && payoff_.IsStarved(node)) stretch = 0;
      homes_.Add(node, FirstOf(homeless, std::max<std::uint64_t>(stretch, slots)), link_.now());
    } else if (const std::optional<Homes::Theft> theft = homes_.BestTheft(times(), link_.now())) {
      stolen_ += homes_.Steal(*theft, node, link_.now());
    }
  }
  // What has been lent cannot be stolen.
  const std::uint64_t half = std::max<std::uint64_t>(slots, homes_.CountOf(node) / 2);
  return homes_.Take(node, std::min(most, half), times(), link_.now());
}

bool Placement::IsQuickerHere(std::uint32_t index, Duration age) const {
  const bool has_its_data = icl::contains(placed_, index) && !icl::contains(stolen_, index);
  return !has_its_data && took_here_ > 0s && age > kLongestLoan + kSlowLoanFactor * took_here_ &&
         payoff_.HasBeenSending(age / kSlowLoanFactor);
}

void Placement::OnReturned(std::uint32_t index, NodeId node) {
  if (!UsesHomes() || !icl::contains(placed_, index) || !icl::contains(pending_, index)) return;
  homes_.Add(node, Indexes(Interval(index, index + 1)), link_.now());
}

void Placement::Observe(std::uint32_t index, NodeId node, const Finished& finished) {
  if (finished.took <= 0s) return;
  const DataUse& data = finished.data;
  const Duration waited = std::clamp(data.waited, Duration(), finished.took);
  ++finished_;
  from_parent_ += data.source == fork_.parent;
  total_bytes_ += data.bytes;
  most_bytes_ = std::max<std::uint64_t>(most_bytes_, data.bytes);
  // The last children to end are the slow ones, so a recent mean would mislead the next round.
  each_ += (finished.took - waited - each_) / static_cast<std::int64_t>(finished_ + (alike_ ? kFewestSamples : 0));
  if (node == link_.self()) AddToMean(took_here_, finished.took);
  const bool is_stolen = icl::contains(stolen_, index);
  stolen_finished_ += is_stolen;
  (is_stolen ? waits_of_stolen_ : waits_at_home_) += waited;
  if (fork_.count > 1) balance_.Observe(node, finished.took - waited, waited);
  payoff_.Observe(node, finished.took - waited, waited);
  if (!UsesHomes()) return homes_.Clear();
  homes_.ObserveTime(node, finished.took - waited);
  if (payoff_.IsBurden(node) && !icl::contains(placed_, index)) homes_.Drop(node);
  ObserveSource(index, node, data.source);
}

void Placement::LendInOrder() {
  in_order_ = true;
  homes_.Clear();
}

// What stays mapped from one round to the next is not counted again, so the earlier round's figure stands if it is
// more.
std::uint64_t Placement::BytesEach() const {
  const std::uint64_t own = finished_ > 0 ? total_bytes_ / finished_ : 0;
  const bool is_clear = finished_ >= std::min<std::uint64_t>(kFewestSamples, fork_.count);
  return is_clear && !alike_ ? own : std::max(own, earlier_bytes_each_);
}

bool Placement::UsesHomes() const { return !in_order_ && HasData() && TimeToMove(BytesEach()) * kTimePerMove > each_; }

Homes::Times Placement::times() const {
  const Duration least = placed_.empty() ? 0s : std::min(TimeToMove(BytesEach()), kDearestGuessedMove);
  const std::int64_t others = std::max<std::int64_t>(static_cast<std::int64_t>(finished_) - stolen_finished_, 1);
  const Duration measured = stolen_finished_ > 0 ? waits_of_stolen_ / stolen_finished_ - waits_at_home_ / others : 0s;
  return {each_, std::max({least, measured, earlier_move_, balance_.moving_time()}), link_.options().slots};
}

std::optional<double> Placement::FractionOf(double number) const {
  if (number < 0 || number >= fork_.first_child) return std::nullopt;
  const std::optional<Lineage::Done> done = lineage_.FindDone(fork_.parent.Child(static_cast<std::uint32_t>(number)));
  if (!done || !done->family->spec) return std::nullopt;
  return (number - done->family->id.first_child) / done->family->spec->count;
}

std::optional<NodeId> Placement::HolderOf(double number) const {
  if (number < 0 || number >= fork_.first_child) return std::nullopt;
  const std::optional<Lineage::Done> done = lineage_.FindDone(fork_.parent.Child(static_cast<std::uint32_t>(number)));
  if (!done) return std::nullopt;
  const NodeId holder = done->record->holder;
  const Peers& peers = link_.peers();
  const bool is_well = std::ranges::binary_search(peers.live(), holder) && !peers.IsSuspect(holder);
  return is_well || holder == link_.self() ? std::optional(holder) : std::nullopt;
}

Layout Placement::LayoutAlong(const SourceLine& line) {
  line_ = line;
  Layout layout;
  const std::uint32_t stride = fork_.count / kMostLookUps + 1;
  for (std::uint32_t begin = 0, end = 0; begin < fork_.count; begin = end) {
    end = begin + std::min(stride, fork_.count - begin);
    const std::optional<NodeId> holder = HolderOf(line.SourceOf(std::midpoint(begin, end - 1)));
    if (holder) layout[*holder].add(Interval(begin, end));
  }
  return layout;
}

void Placement::SetHomes(const Layout& layout) {
  homes_.Clear();
  for (const auto& [node, children] : layout) homes_.Add(node, children & pending_, link_.now());
  placed_ += homes_.all();
  stolen_ -= pending_;
}

void Placement::ObserveSource(std::uint32_t index, NodeId node, const TaskId& source) {
  if (source.empty() || source.Parent() != fork_.parent) return;
  const std::optional<NodeId> holder = HolderOf(source.number());
  if (!holder) return;
  samples_.push_back({index, source.number()});
  const std::optional<double> expected = line_ ? FractionOf(line_->SourceOf(index)) : std::nullopt;
  const bool is_near =
      expected && std::abs(*expected - FractionOf(source.number()).value_or(*expected)) < kNearFraction;
  misplaced_ += holder != node && !is_near;
  if (samples_.size() < samples_wanted_) return;
  const bool is_wrong = 2 * misplaced_ > samples_.size();
  misplaced_ = 0;
  samples_wanted_ = std::min(2 * samples_wanted_, kMostSamples);
  const std::vector<SourceLine::Sample> samples = std::exchange(samples_, {});
  if (const std::optional<SourceLine> line = is_wrong ? SourceLine::Fit(samples) : std::nullopt)
    SetHomes(LayoutAlong(*line));
}

}  // namespace tine::schedule
