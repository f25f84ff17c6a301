#include "cluster/node/reminders.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr milliseconds kLongestPause = 5min;   // So that its connection closes meanwhile.
constexpr milliseconds kShortestSilence = 6s;  // Three of a steward's rounds.

milliseconds PauseAfter(Deadline::duration unchanged) {
  return std::min(std::chrono::floor<milliseconds>(unchanged), kLongestPause);
}

}  // namespace

milliseconds Reminders::LongestSilence(Deadline::duration unchanged) {
  return PauseAfter(unchanged) * 5 / 4 + kShortestSilence;
}

void Reminders::TellFormerLeads(std::span<const unsigned> shards, std::span<const StoredEntry> unsettled) {
  std::map<RunId, NodeId> leads;
  for (const StoredEntry& stored : unsettled) leads[stored.entry.id] = stored.entry.lead.node;
  std::erase_if(told_, [&](const auto& one) {
    const auto& [run, told] = one;
    if (const auto lead = leads.find(run); lead != leads.end() && lead->second == told.lead) return false;
    // One that was told lately asks etcd soon by itself.
    const milliseconds silence = LongestSilence(told.last - told.first);
    if (silence > kShortestSilence && std::ranges::count(shards, RunTable::ShardOf(run)) > 0) {
      former_.push_back({.run = run, .lead = told.lead, .give_up = After(silence)});
    }
    return true;
  });
  std::erase_if(former_, [](const Former& one) { return Passed(one.give_up) || (one.was_heard && *one.was_heard); });
  std::vector<RunId> runs;
  for (const Former& one : former_) {
    if (catalog_.peers.view()->live.contains(one.lead)) runs.push_back(one.run);
  }
  for (const StoredEntry& stored : catalog_.table.Read(runs).value_or(std::vector<StoredEntry>())) {
    for (Former& one : former_) {
      if (one.run == stored.entry.id && stored.revision != 0) one.was_heard = Tell(one.lead, stored);
    }
  }
}

void Reminders::RemindIfDue(const StoredEntry& stored) {
  Told& told = told_[stored.entry.id];
  if (told.revision != stored.revision) {
    told = {.revision = stored.revision, .lead = stored.entry.lead.node};
  } else if (*told.was_heard && !Passed(told.last + PauseAfter(told.last - told.first))) {
    return;
  }
  told.last = After(0s);
  if (!told.was_heard || !*told.was_heard) told.first = told.last;
  told.was_heard = Tell(told.lead, stored);
}

std::shared_ptr<std::atomic<bool>> Reminders::Tell(NodeId lead, const StoredEntry& stored) {
  auto was_heard = std::make_shared<std::atomic<bool>>(false);
  catalog_.peers.Scatter({&lead, 1}, TellLead{stored}, [was_heard](const std::vector<Bytes>& replies) {
    *was_heard = DecodeReply<Done>(replies.front()).has_value();
  });
  return was_heard;
}

}  // namespace tine
