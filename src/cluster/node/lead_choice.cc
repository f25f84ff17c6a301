#include "cluster/node/lead_choice.h"

#include <condition_variable>

#include "base/check.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// These are to keep the run's results too, as a rule, so the lead has one copy fewer to send.
constexpr std::size_t kCandidates = kCopies;
constexpr auto kLongestWait = 50ms;

struct Poll {
  std::mutex mutex;
  std::condition_variable answered;
  std::size_t answers = 0;
  std::vector<double> loads;  // By rank.
};

}  // namespace

Member ChooseLead(Peers& peers, const ClusterView& view, RunId run) {
  std::vector<NodeId> candidates = view.LiveFirst(Rank(KeyOf(run), view.LiveNodes()));
  CHECK(!candidates.empty());
  const std::size_t willing = std::ranges::count_if(candidates, [&](NodeId node) { return view.IsWilling(node); });
  candidates.resize(std::clamp<std::size_t>(willing, 1, kCandidates));
  const auto poll = std::make_shared<Poll>();
  poll->loads.assign(candidates.size(), std::numeric_limits<double>::infinity());
  for (std::size_t rank = 0; rank < candidates.size(); ++rank) {
    peers.Scatter({&candidates[rank], 1}, CountLeads(), [poll, rank](const std::vector<Bytes>& replies) {
      const std::lock_guard lock(poll->mutex);
      poll->loads[rank] = DecodeReply<double>(replies.front()).value_or(poll->loads[rank]);
      ++poll->answers;
      poll->answered.notify_one();
    });
  }
  std::unique_lock lock(poll->mutex);
  poll->answered.wait_for(lock, kLongestWait, [&] { return poll->answers == candidates.size(); });
  const NodeId least = candidates[std::ranges::min_element(poll->loads) - poll->loads.begin()];
  return {least, view.live.at(least)};
}

}  // namespace tine
