#include "compute/engine/site_folds.h"

#include "base/profile/stopwatch.h"
#include "compute/engine/driver.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using schedule::Scheduler;

constexpr schedule::Duration kTimePerBundle = 1ms;  // Enough to read a large one from disk.
constexpr schedule::Duration kLookPeriod = 20ms;

}  // namespace

FoldPeers::Replies SiteFolds::Ask(std::span<const FoldRequest> requests) {
  const auto patience = driver_.Tell([](Scheduler& scheduler) { return scheduler.peers().patience(); });
  std::vector<Asked> all;
  for (const FoldRequest& request : requests) {
    std::size_t most_bundles = 0;
    for (const FoldShare& share : request.shares) most_bundles = std::max(most_bundles, share.bundles.size());
    for (const PatchComparison& comparison : request.comparisons) most_bundles += comparison.outlines.size();
    const auto deadline =
        std::chrono::steady_clock::now() + request.Levels() * patience + most_bundles * kTimePerBundle;
    const Hash name = request.Name();
    all.push_back({request.shares.front().node, name, deadline, site_.folds.Expect(name)});
    driver_.transfers().RequestFold(site_, request);
  }
  return [this, all = std::move(all)] {
    std::vector<FoldReply> replies;
    for (const Asked& asked : all) {
      if (std::optional<FoldReply> reply = Await(asked)) replies.push_back(*std::move(reply));
    }
    return replies;
  };
}

std::optional<FoldReply> SiteFolds::Await(const Asked& asked) {
  const PhaseScope phase(Phase::kData);
  const auto is_suspect = [&](Scheduler& scheduler) { return scheduler.peers().IsSuspect(asked.node); };
  do {
    if (std::optional<FoldReply> reply = asked.arrival->WaitFor(stop_, kLookPeriod)) return reply;
  } while (!stop_.stop_requested() && std::chrono::steady_clock::now() < asked.deadline && !driver_.Tell(is_suspect));
  site_.folds.Announce(asked.name, {});
  if (!stop_.stop_requested()) driver_.Tell([&](Scheduler& scheduler) { scheduler.OnLate(asked.node); });
  return std::nullopt;
}

std::set<NodeId> SiteFolds::Healthy() {
  if (stop_.stop_requested()) return {};
  return driver_.Tell([&](Scheduler& scheduler) { return scheduler.HealthyCrew(site_.run); });
}

std::vector<std::optional<NodeId>> SiteFolds::HoldersOf(std::span<const Ref> bundles) {
  std::vector<std::optional<NodeId>> holders;
  driver_.Tell([&](Scheduler& scheduler) {
    for (const Ref& bundle : bundles) holders.push_back(scheduler.HolderOf(site_.run, bundle.origin));
  });
  return holders;
}

}  // namespace tine::engine
