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
constexpr std::uint32_t kMostLookUps = 4096;  // For one fork's homes.
// Results of later stretches wait for their join until the first stretch has ended.
constexpr Duration kLongestStretch = 1s;
// Unless a theft has shown that it costs more. Bytes overstate that if the children share them.
constexpr Duration kDearestGuessedMove = 50ms;
// A loan this old is no longer queued on its node.
constexpr Duration kLongestLoan = 100ms;
constexpr int kSlowLoanFactor = 4;
// A child that misses one block after another keeps its owner's link hardly busy at all.
constexpr int kAgePerTrickle = 200;
constexpr Duration kLeastTrickle = 20ms;

// On a node that is alone, data must only be merged and mapped again.
constexpr int kMovesPerMapping = 10;
constexpr Duration kTimeOfScout = 50us;
constexpr Duration kLeastGainOfScout = 5 * kTimeOfScout;
constexpr Duration kLeastGainOfSample = 100ms;  // With its sandbox it takes a few milliseconds.
constexpr int kWorkPerTellingWait = 4;

constexpr std::size_t kManyIntervals = 256;
constexpr Duration kBetweenCounts = 10ms;

// Of children that read many nodes' data. A home then has little of it, and goes at the pace of its link.
constexpr std::int64_t kFewestToShowWaits = 256;
constexpr int kWaitPerWork = 3;
constexpr int kWaitersPerSlot = 3;
constexpr int kBytesPerByteOfHome = 4;

void AddToMean(Duration& mean, Duration sample) { mean = mean == 0s ? sample : mean + (sample - mean) / 4; }

}  // namespace

Placement::Placement(Link& link, const Lineage& lineage, const std::shared_ptr<const ForkSpec>& fork,
                     const Indexes& pending)
    : link_(link),
      lineage_(lineage),
      fork_(*fork),
      pending_(pending),
      payoff_(link, *fork),
      scouting_(link, fork, pending) {}

void Placement::FollowData(const Placement& earlier, bool alike, std::uint64_t fresh_bytes) {
  alike_ = alike;
  earlier_bytes_each_ = earlier.BytesEach() * earlier.fork_.count / fork_.count;
  if (alike) {
    each_ = earlier.each_;
    const Scouting::Stage stage = earlier.scouting_.stage();
    if (stage == Scouting::Stage::kNotBegun) blind_rounds_ = earlier.blind_rounds_;
    if (stage == Scouting::Stage::kBlind && !earlier.scouting_.has_sorted()) blind_rounds_ = earlier.blind_rounds_ + 1;
    earlier_move_ = earlier.balance_.moving_time() > 0s ? earlier.earlier_move_ : earlier.times().move * 7 / 8;
  }
  const bool is_replaced = 2 * earlier.from_parent_ > earlier.finished_ && 2 * fresh_bytes > earlier.most_bytes_;
  if (is_replaced) {
    earlier_bytes_each_ = 0;
  } else if (UsesHomes()) {
    Layout layout = LayoutLike(earlier.fork_);
    // Neighbours by index have nothing in common if they were scattered.
    if (alike && !earlier.scouting_.is_scattered()) {
      balance_ = earlier.balance_.Next(layout, TimeToMove(BytesEach()), link_.options().slots);
    }
    for (const auto& [node, children] : layout) homes_.Add(node, children & pending_, link_.now());
    placed_ = homes_.all();
  }
}

void Placement::FollowPayoff(const Placement& earlier, std::uint64_t fresh_bytes) {
  payoff_.Follow(earlier.payoff_, placed_.empty() ? 0 : earlier_bytes_each_ * fork_.count, fresh_bytes);
}

bool Placement::HasData() const { return BytesEach() >= kLeastBytes; }

void Placement::ScoutIfWorthIt() {
  if (scouting_.stage() != Scouting::Stage::kNotBegun || in_order_ || link_.ticket()->job.tests) return;
  const Duration astray = TimeAstray();
  if (astray < kLeastGainOfScout || astray * kTimePerMove <= each_ || IsKeptHere()) return;
  if (blind_rounds_ > 1 && waits_at_home_ * kWorkPerTellingWait <= each_ * static_cast<std::int64_t>(finished_)) return;
  // Scouts must stay ahead of all the nodes that are at work on the fork.
  if (kTimeOfScout * std::ssize(homes_.Nodes()) > each_ + astray) return;
  const auto pending = static_cast<std::int64_t>(icl::length(pending_));
  if (pending >= Scouting::kFewestChildren && astray * pending >= kLeastGainOfSample) scouting_.Begin();
}

void Placement::OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches) {
  const auto is_misplaced = [&](const Scouting::Sighting& sighting) {
    if (balance_.moving_time() > 0s) return false;  // They are being moved on purpose.
    const std::optional<NodeId> holder = link_.peers().live().empty() ? std::nullopt : HolderOf(sighting.touch.sibling);
    return holder && IsWell(*holder) && icl::contains(pending_, sighting.index) && !homes_.Has(*holder, sighting.index);
  };
  if (!are_all_wanted_) return void(early_sample_.emplace(order, std::vector(touches.begin(), touches.end())));
  if (!*are_all_wanted_ && link_.peers().live().empty()) return scouting_.GiveUp();
  const bool had_sorted = scouting_.has_sorted();
  const std::vector<Scouting::Sighting> sightings = scouting_.OnScouted(order, touches, is_misplaced);
  if (!had_sorted && scouting_.has_sorted()) {
    homes_.Clear();
    orphans_.clear();
    balance_ = {};
    placed_ -= pending_;
    stolen_ -= pending_;
  }
  Layout layout;
  for (const auto& [index, touch] : sightings) {
    if (*are_all_wanted_) homes_.SetPlace({index / Scouting::kWindow, touch.address, index});
    if (const std::optional<NodeId> holder = HolderOf(touch.sibling)) {
      (IsWell(*holder) ? layout : orphans_)[*holder].add(index);
      placed_.add(index);
      continue;
    }
    ++without_holder_;
    if (const auto claim = claimed_.find(touch.address); claim != claimed_.end()) layout[claim->second].add(index);
  }
  for (const auto& [node, children] : layout) homes_.Add(node, children, link_.now());
}

void Placement::OnJoin(bool wants_all) {
  are_all_wanted_ = wants_all;
  if (const auto sample = std::exchange(early_sample_, {})) OnScouted(sample->first, sample->second);
}

void Placement::Tick(const std::function<bool(NodeId)>& is_fit) {
  if (early_sample_) OnJoin(/*wants_all=*/false);
  scouting_.Tick();
  std::erase_if(orphans_, [&](const auto& entry) {
    const auto& [node, children] = entry;
    if (!IsWell(node) || !is_fit(node)) return false;
    const Indexes left = UsesHomes() ? children & pending_ : Indexes();
    for (const std::uint32_t index : ListOf(left & homes_.all())) homes_.Remove(index);
    homes_.Add(node, left, link_.now());
    return true;
  });
}

void Placement::Avoid(NodeId node) {
  const Indexes children = homes_.Drop(node);
  if (scouting_.has_sorted() && !children.empty()) orphans_[node] += children & placed_;
}

bool Placement::HasWorkFor(NodeId node) const {
  const bool is_here = node == link_.self();
  if (!is_here && (IsKeptHere() || (!homes_.CountOf(node) && payoff_.IsBurden(node)))) return false;
  if (IsKeptHere() || homes_.CountOf(node) > 0) return true;
  // The owner asks for itself at every event, and to count thousands of scattered children would take all its time.
  const bool counts = !is_here || pending_.iterative_size() < kManyIntervals || link_.now() >= next_count_;
  if (counts && HasHomeless()) return true;
  if (counts && is_here) next_count_ = link_.now() + kBetweenCounts;
  return BestTheft().has_value();
}

bool Placement::HasHomeless() const { return homes_.count() + icl::length(scouting_.unseen()) < icl::length(pending_); }

// A node that has run out may be about to get more of its own.
std::optional<Homes::Theft> Placement::BestTheft() const {
  const bool may_get_more = !scouting_.unseen().empty() && scouting_.is_under_way() && !WaitsEvenAtHome();
  return may_get_more ? std::nullopt : homes_.BestTheft(times(), link_.now());
}

bool Placement::WaitsEvenAtHome() const {
  const std::int64_t at_home = static_cast<std::int64_t>(finished_) - stolen_finished_;
  return scouting_.has_sorted() && at_home >= kFewestToShowWaits && waits_at_home_ / at_home > kWaitPerWork * each_;
}

bool Placement::IsMeantForLater(std::uint32_t index) const {
  if (IsKeptHere()) return false;
  if (icl::contains(scouting_.unseen(), index)) return true;
  return icl::contains(homes_.all(), index) &&
         ((scouting_.has_sorted() && are_all_wanted_ == true) || !homes_.Has(link_.self(), index));
}

std::vector<std::uint32_t> Placement::Take(NodeId node, std::uint32_t slots, std::uint64_t most) {
  if (IsKeptHere() || !UsesHomes()) return {};
  if (homes_.CountOf(node) == 0) {
    const bool may_have_homeless = pending_.iterative_size() < kManyIntervals || HasHomeless();
    const Indexes homeless = may_have_homeless ? pending_ - homes_.all() - scouting_.unseen() : Indexes();
    if (!homeless.empty()) {
      GiveStretch(node, slots, homeless);
    } else if (const std::optional<Homes::Theft> theft = BestTheft()) {
      stolen_ += homes_.Steal(*theft, node, times(), link_.now());
    }
  }
  // What has been lent cannot be stolen, or sorted.
  const std::uint64_t half = scouting_.stage() == Scouting::Stage::kSampling ? 0 : homes_.CountOf(node) / 2;
  return homes_.Take(node, std::min(most, std::max<std::uint64_t>(slots, half)), times(), link_.now());
}

void Placement::GiveStretch(NodeId node, std::uint32_t slots, const Indexes& homeless) {
  const std::vector<Homes::Place> places = homes_.PlacesOf(homeless);
  const std::uint64_t whole =
      places.empty() ? fork_.count : std::min<std::uint64_t>(without_holder_, Scouting::kWindow);
  std::uint64_t length = whole / (link_.peers().live().size() + 1);
  if (each_ > 0s) length = std::min<std::uint64_t>(length, kLongestStretch * slots / each_);
  // A node whose children wait for the owner's data must come back for each few, so that it can be refused.
  if (placed_.empty() && payoff_.IsStarved(node)) length = 0;
  length = std::max<std::uint64_t>(length, slots);
  if (places.empty()) return homes_.Add(node, FirstOf(homeless, length), link_.now());

  Indexes stretch;
  std::size_t end = 0;
  for (; end < places.size() && places[end].window == places.front().window; ++end) {
    const bool is_with_last = end > 0 && BlockOf(places[end].address) == BlockOf(places[end - 1].address);
    if (end >= (is_with_last ? 2 * length : length)) break;
    stretch.add(places[end].index);
  }
  homes_.Add(node, stretch, link_.now());
  const Address lowest = StartOf(BlockOf(places.front().address));
  const Range last = RangeOf(BlockOf(places[end - 1].address));
  if (lowest > 0) claimed_.insert({icl::interval<Address>::right_open(lowest, last.end), node});
}

void Placement::OnGone(std::uint32_t index) {
  homes_.Remove(index);
  scouting_.OnGone(index);
}

void Placement::OnAllFinished() {
  payoff_.OnAllFinished();
  homes_.Clear();
  claimed_.clear();
  orphans_.clear();
}

bool Placement::IsQuickerHere(std::uint32_t index, Duration age, Duration worked) const {
  const bool has_its_data = icl::contains(placed_, index) && !icl::contains(stolen_, index);
  if (has_its_data || took_here_ == 0s || age <= kLongestLoan + kSlowLoanFactor * took_here_) return false;
  const bool may_be_chasing = !link_.ticket()->job.tests && worked < age / kSlowLoanFactor && payoff_.HasDataHere();
  return payoff_.HasBeenSending(may_be_chasing ? std::clamp(age / kAgePerTrickle, kLeastTrickle, age)
                                               : age / kSlowLoanFactor);
}

void Placement::OnReturned(std::uint32_t index, NodeId node) {
  if (!UsesHomes() || !icl::contains(pending_, index) || icl::contains(homes_.all(), index)) return;
  if (!icl::contains(placed_, index) && !scouting_.has_sorted()) return;
  if (icl::contains(scouting_.unseen(), index)) return;
  homes_.Add(node, Indexes(Interval(index, index + 1)), link_.now());
}

void Placement::Observe(std::uint32_t index, NodeId node, const Finished& finished) {
  homes_.Remove(index);
  homes_.ForgetPlace(index);
  if (finished.took <= 0s) return;
  const DataUse& data = finished.data;
  const Duration waited = std::clamp(data.waited, Duration(), finished.took);
  ++finished_;
  from_parent_ += data.parent == fork_.parent;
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
  ScoutIfWorthIt();
  if (!UsesHomes()) return homes_.Clear();
  homes_.ObserveTime(node, finished.took - waited + (WaitsEvenAtHome() ? waited / kWaitersPerSlot : 0s));
  if (payoff_.IsBurden(node) && !icl::contains(placed_, index)) homes_.Drop(node);
}

void Placement::LendInOrder() {
  in_order_ = true;
  scouting_.GiveUp();
  homes_.Clear();
}

// What stays mapped from one round to the next is not counted again, so the earlier round's figure stands if it is
// more.
std::uint64_t Placement::BytesEach() const {
  const std::uint64_t own = finished_ > 0 ? total_bytes_ / finished_ : 0;
  const bool is_clear = finished_ >= std::min<std::uint64_t>(kFewestSamples, fork_.count);
  return is_clear && !alike_ ? own : std::max(own, earlier_bytes_each_);
}

// Children that have been sorted find their data merged and mapped, and so seem to have little.
bool Placement::UsesHomes() const {
  if (in_order_ || scouting_.has_sorted()) return !in_order_;
  return !link_.peers().live().empty() && HasData() && TimeAstray() * kTimePerMove > each_;
}

Duration Placement::TimeAstray() const {
  return TimeToMove(BytesEach()) / (link_.peers().live().empty() ? kMovesPerMapping : 1);
}

Homes::Times Placement::times() const {
  const Duration least = placed_.empty() ? 0s : std::min(TimeToMove(BytesEach()), kDearestGuessedMove);
  const std::int64_t others = std::max<std::int64_t>(static_cast<std::int64_t>(finished_) - stolen_finished_, 1);
  const Duration measured = stolen_finished_ > 0 ? waits_of_stolen_ / stolen_finished_ - waits_at_home_ / others : 0s;
  return {each_, std::max({least, measured, earlier_move_, balance_.moving_time()}), link_.options().slots,
          scouting_.has_sorted() ? least / (WaitsEvenAtHome() ? kBytesPerByteOfHome : 1) : 0s};
}

std::optional<NodeId> Placement::HolderOf(std::optional<std::uint32_t> sibling) const {
  const std::optional<Lineage::Done> done = sibling ? lineage_.FindDone(fork_.parent.Child(*sibling)) : std::nullopt;
  return done ? std::optional(done->record->holder) : std::nullopt;
}

bool Placement::IsWell(NodeId node) const {
  const Peers& peers = link_.peers();
  return node == link_.self() || (std::ranges::binary_search(peers.live(), node) && !peers.IsSuspect(node));
}

Layout Placement::LayoutLike(const ForkSpec& earlier) const {
  Layout layout;
  const std::uint32_t stride = fork_.count / kMostLookUps + 1;
  for (std::uint32_t begin = 0, end = 0; begin < fork_.count; begin = end) {
    end = begin + std::min(stride, fork_.count - begin);
    const double fraction = (std::midpoint(begin, end - 1) + 0.5) / fork_.count;
    const auto holder = HolderOf(earlier.first_child + static_cast<std::uint32_t>(fraction * earlier.count));
    if (holder && IsWell(*holder)) layout[*holder].add(Interval(begin, end));
  }
  return layout;
}

}  // namespace tine::schedule
