#include "execute/program/flag_flow.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <ranges>

namespace tine {
namespace {

using Conditions = Instruction::Conditions;
using Flow = Instruction::Flow;

// An x87 comparison is read within a few instructions. This bounds the work on a hostile file.
constexpr std::size_t kMostInstructionsBeforeStatus = 32;
constexpr std::size_t kMostInstructionsBeforeReturn = 16;  // Likewise, a forged address is soon used.

}  // namespace

FlagFlow::FlagFlow(ByteView code, std::span<const std::size_t> bounds)
    : code_(code), sites_(bounds.back()), bytes_back_(bounds.back()) {
  for (std::size_t i = 1; i < bounds.size(); ++i) functions_.push_back({.begin = bounds[i - 1], .end = bounds[i]});
}

void FlagFlow::Add(std::size_t function, std::size_t at, const Instruction& instruction, bool has_address_taken) {
  Function& owner = functions_[function];
  sites_[at] = {.live = instruction.flags_read,
                .replaced = instruction.flags_replaced,
                .undefined = instruction.flags_undefined,
                .flow = instruction.flow,
                .conditions = instruction.conditions,
                .length = instruction.length,
                .starts_function = at == owner.begin,
                .is_padding = instruction.is_padding,
                .has_address_taken = has_address_taken};
  if (instruction.flags_read != 0 || instruction.conditions == Conditions::kRead) owner.readers.push_back(at);
  if (instruction.flow == Flow::kReturn) owner.returns.push_back(at);
  if (instruction.flow == Flow::kIndirectJump) owner.indirect_jumps.push_back(at);
  if (!instruction.target_distance) return;
  const std::size_t target = at + instruction.length + *instruction.target_distance;
  if (target < sites_.size()) owner.references.push_back({target, at});
}

std::vector<std::size_t> FlagFlow::FindTraps(const std::stop_token& stop) && {
  LinkReferences();
  std::vector<std::size_t> forged_returns;
  for (Function& function : functions_) {
    for (const std::size_t at : function.returns) {
      if (stop.stop_requested()) return {};
      if (!IsForged(at)) continue;
      forged_returns.push_back(at);
      function.is_entered_from_anywhere = true;
    }
  }
  for (const Function& function : functions_) {
    for (const std::size_t at : function.readers) {
      if (stop.stop_requested()) return {};
      if (sites_[at].live != 0) FollowBack(at);
      if (sites_[at].conditions == Conditions::kRead && !ConditionsAreDefinedAt(at)) traps_.push_back(at);
    }
  }
  while (!pending_.empty() && !stop.stop_requested()) {
    const std::size_t at = pending_.back();
    pending_.pop_back();
    FollowBack(at);
  }
  FollowBackFromForgedReturns(forged_returns, stop);
  return std::move(traps_);
}

void FlagFlow::LinkReferences() {
  for (const Function& function : functions_) {
    for (const Reference& reference : function.references) {
      Site& target = sites_[reference.to];
      const Flow flow = sites_[reference.from].flow;
      if (flow == Flow::kCall) {
        target.is_called = true;
      } else if (flow == Flow::kOnward) {
        target.has_address_taken = true;
      } else {
        target.is_jumped_to = true;
        jumps_.push_back(reference);
      }
    }
  }
  LinkNeighbours();
  boost::sort::spreadsort::integer_sort(
      jumps_.begin(), jumps_.end(), [](Reference jump, unsigned shift) { return jump.to >> shift; },
      [](Reference a, Reference b) { return a.to < b.to; });
}

void FlagFlow::LinkNeighbours() {
  for (std::size_t at = 0; at < sites_.size(); ++at) {
    const Site site = sites_[at];
    const std::size_t next = at + site.length;
    if (site.length == 0 || next == sites_.size() || !Instruction::FallsThrough(site.flow)) continue;
    const bool is_named = site.starts_function || site.is_jumped_to || site.is_called || site.has_address_taken;
    const std::size_t past_padding = site.length + bytes_back_[at];
    const bool is_passed_over = site.is_padding && !is_named && past_padding <= UINT8_MAX;
    if (bytes_back_[next] == 0) {
      bytes_back_[next] = is_passed_over ? past_padding : site.length;
    } else {  // Two end together, as when a jump skips a `lock` prefix.
      sites_[next].is_jumped_to = true;
      jumps_.push_back({next, at});
    }
  }
}

FlagFlow::Function& FlagFlow::FunctionAt(std::size_t at) {
  return *std::ranges::upper_bound(functions_, at, {}, &Function::end);
}

// The instruction before `at`, passing over padding that nothing names, if the processor can go on from it.
std::optional<std::size_t> FlagFlow::RunsInto(std::size_t at) const {
  return bytes_back_[at] != 0 ? std::optional(at - bytes_back_[at]) : std::nullopt;
}

// As far as the code shows: its address is taken, or no jump leads there and it begins a block or a function.
bool FlagFlow::IsReachedIndirectly(std::size_t at) const {
  const Site site = sites_[at];
  return site.has_address_taken || (!site.is_jumped_to && (site.starts_function || !RunsInto(at)));
}

std::span<const FlagFlow::Reference> FlagFlow::JumpsTo(std::size_t at) const {
  if (!sites_[at].is_jumped_to) return {};
  return std::ranges::equal_range(jumps_, at, {}, &Reference::to);
}

bool FlagFlow::MayReturn(std::size_t call) {
  const std::vector<Reference>& references = FunctionAt(call).references;
  const auto direct = std::ranges::lower_bound(references, call, {}, &Reference::from);
  return direct == references.end() || direct->from != call || !FunctionAt(direct->to).returns.empty();
}

bool FlagFlow::IsForged(std::size_t return_at) const {
  std::vector<std::size_t> reached = {return_at};
  const auto reach = [&](std::size_t before) {
    if (std::ranges::count(reached, before) == 0) reached.push_back(before);
  };
  for (std::size_t i = 0; i < std::min(reached.size(), kMostInstructionsBeforeReturn); ++i) {
    const std::size_t here = reached[i];
    const TopOfStack effect = i == 0 ? TopOfStack::kKept : EffectOnTopOfStack(code_.subspan(here));
    if (effect == TopOfStack::kStored) return true;
    if (effect == TopOfStack::kMoved) continue;
    if (const auto previous = RunsInto(here)) reach(*previous);
    for (const Reference& jump : JumpsTo(here) | std::views::take(kMostInstructionsBeforeReturn)) reach(jump.from);
  }
  return false;
}

// Such a return may lead anywhere, and so to a reader of any flag. But a thunk makes one with its caller's flags, which
// nothing reads. So only what is plainly undefined traps.
void FlagFlow::FollowBackFromForgedReturns(const std::vector<std::size_t>& returns, const std::stop_token& stop) {
  for (const std::size_t at : returns) ReadAfter(at, (1 << kFlagCount) - 1);
  while (!pending_.empty() && !stop.stop_requested()) {
    const std::size_t at = pending_.back();
    pending_.pop_back();
    const FlagSet live = sites_[at].live;
    if (sites_[at].starts_function) continue;
    for (const Reference& jump : JumpsTo(at)) {
      if (&FunctionAt(jump.from) == &FunctionAt(at)) ReadAfter(jump.from, live);
    }
    if (const auto previous = RunsInto(at); previous && sites_[*previous].flow != Flow::kCall)
      ReadAfter(*previous, live);
  }
}

void FlagFlow::FollowBack(std::size_t at) {
  const FlagSet live = sites_[at].live;
  for (const Reference& jump : JumpsTo(at)) ReadAfter(jump.from, live);
  if (sites_[at].is_called) traps_.push_back(at);
  if (IsReachedIndirectly(at)) FollowBackFromUnknown(at);

  const std::optional<std::size_t> previous = RunsInto(at);
  if (!previous) return;
  if (sites_[*previous].flow != Flow::kCall) return ReadAfter(*previous, live);
  // What follows a call that never returns is some other block, which compiled code reaches by a jump.
  if (!sites_[at].is_jumped_to || MayReturn(*previous)) traps_.push_back(*previous);
}

// A compiler may keep flags across a `switch`, but never from one function to another.
void FlagFlow::FollowBackFromUnknown(std::size_t at) {
  Function& function = FunctionAt(at);
  if (function.indirect_jumps.empty() || function.is_entered_from_anywhere || at == function.begin)
    return traps_.push_back(at);
  const FlagSet fresh = sites_[at].live & ~function.read_after_indirect_jumps;
  if (fresh == 0) return;
  function.read_after_indirect_jumps |= fresh;
  for (const std::size_t jump : function.indirect_jumps) ReadAfter(jump, fresh);
}

void FlagFlow::ReadAfter(std::size_t at, FlagSet flags) {
  Site& site = sites_[at];
  if ((site.undefined & flags) != 0) traps_.push_back(at);
  const FlagSet fresh = flags & ~site.replaced & ~site.live;
  if (fresh == 0) return;
  site.live |= fresh;
  pending_.push_back(at);
}

bool FlagFlow::ConditionsAreDefinedAt(std::size_t at) const {
  std::vector<std::size_t> reached = {at};
  const auto are_defined_after = [&](std::size_t before) {
    const Site site = sites_[before];
    if (site.conditions == Conditions::kDefined) return true;
    if (site.conditions == Conditions::kSpoiled || site.flow == Flow::kCall) return false;
    if (std::ranges::count(reached, before) == 0) reached.push_back(before);
    return reached.size() <= kMostInstructionsBeforeStatus;
  };
  for (std::size_t i = 0; i < reached.size(); ++i) {
    const std::size_t here = reached[i];
    if (sites_[here].is_called || IsReachedIndirectly(here)) return false;
    if (const auto previous = RunsInto(here); previous && !are_defined_after(*previous)) return false;
    if (!std::ranges::all_of(JumpsTo(here), are_defined_after, &Reference::from)) return false;
  }
  return true;
}

}  // namespace tine
