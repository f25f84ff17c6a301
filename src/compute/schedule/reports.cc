#include "compute/schedule/reports.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeat = 250ms;
// While more tasks are queued here, results wait this long for the next pull, with which they travel for free.
constexpr Duration kLongestGathering = 50ms;
constexpr Duration kOrphanLife = 20s;
constexpr std::size_t kBatchBytes = 512 << 10;
constexpr std::size_t kMostUnsentListed = 8192;

std::size_t SizeOf(const ReportItem& item) {
  const Finished* finished = std::get_if<Finished>(&item);
  const Answer* answer = finished != nullptr ? std::get_if<Answer>(&finished->ending) : nullptr;
  return sizeof item + (answer != nullptr ? answer->size_bytes() : 0);
}

}  // namespace

void Reports::Serve(NodeId owner) { OutboxFor(owner).heard = link_.now(); }

void Reports::Add(NodeId owner, ReportItem item) {
  Outbox& outbox = OutboxFor(owner);
  outbox.items.push_back(std::move(item));
  outbox.added.push_back(link_.now());
}

void Reports::Flush(NodeId owner) {
  const auto outbox = outboxes_.find(owner);
  if (outbox == outboxes_.end() || outbox->second.in_flight > 0 || outbox->second.items.empty()) return;
  SendReport(owner, outbox->second, /*with_items=*/true);
}

void Reports::OnReceipt(NodeId owner, std::uint64_t through) {
  const auto found = outboxes_.find(owner);
  if (found == outboxes_.end()) return;
  Outbox& outbox = found->second;
  outbox.heard = link_.now();
  if (through != outbox.through) return;
  for (; outbox.in_flight > 0; --outbox.in_flight) {
    outbox.items.pop_front();
    outbox.added.pop_front();
  }
  if (claims_.NextQueued() == nullptr) Flush(owner);
}

std::vector<NodeId> Reports::Tick() {
  std::vector<NodeId> gone;
  const Time now = link_.now();
  for (auto it = outboxes_.begin(); it != outboxes_.end();) {
    auto& [owner, outbox] = *it;
    const bool beat = now - outbox.sent >= kHeartbeat;
    // The lead's tasks wait for its successor for as long as the run is kept. See Crew::Leaderless.
    const bool orphaned = now - outbox.heard > kOrphanLife && (owner != link_.lead() || ClaimsOf(owner).empty());
    if (orphaned) gone.push_back(owner);
    if (orphaned || (beat && outbox.items.empty() && ClaimsOf(owner).empty())) {
      it = outboxes_.erase(it);
      continue;
    }
    const Duration gathering = claims_.NextQueued() != nullptr ? kLongestGathering : 0ms;
    const bool items_due =
        !outbox.items.empty() && (outbox.in_flight == 0 ? now - outbox.items_sent >= gathering
                                                        : now - outbox.items_sent > link_.peers().patience());
    if (items_due || beat) SendReport(owner, outbox, items_due);
    ++it;
  }
  return gone;
}

bool Reports::OwesCheckpoint() const {
  const auto is_checkpoint = [](const ReportItem& item) { return std::holds_alternative<Checkpointed>(item); };
  return std::ranges::any_of(outboxes_, [&](const auto& entry) {
    return !link_.peers().IsSuspect(entry.first) && std::ranges::any_of(entry.second.items, is_checkpoint);
  });
}

Reports::Outbox& Reports::OutboxFor(NodeId owner) {
  const auto [entry, added] = outboxes_.try_emplace(owner);
  if (added) entry->second.sent = entry->second.heard = link_.now();
  return entry->second;
}

void Reports::SendReport(NodeId owner, Outbox& outbox, bool with_items) {
  Report report{
      .holding = ClaimsOf(owner), .progress = link_.progress(), .crawling = link_.crawling(), .still = link_.still()};
  for (const auto& [task, claim] : claims_.all()) {
    if (const auto work = claims_.WorkOf(claim); work && claim.owner == owner) report.worked[task] = *work;
  }
  if (with_items) {
    // A batch that is sent again keeps its name and its contents, so that a late receipt still counts.
    if (outbox.in_flight == 0) {
      outbox.through = link_.node().next_serial++;
      for (std::size_t bytes = 0; outbox.in_flight < outbox.items.size() && bytes < kBatchBytes;) {
        bytes += SizeOf(outbox.items[outbox.in_flight++]);
      }
    }
    report.items.assign(outbox.items.begin(), outbox.items.begin() + static_cast<std::ptrdiff_t>(outbox.in_flight));
    for (std::size_t i = 0; i < report.items.size(); ++i) {
      auto* finished = std::get_if<Finished>(&report.items[i]);
      if (finished != nullptr) finished->age_ms = std::min<Duration>(link_.now() - outbox.added[i], 1min) / 1ms;
    }
    report.through = outbox.through;
    outbox.items_sent = link_.now();
  }
  for (std::size_t i = report.items.size(); i < std::min(outbox.items.size(), kMostUnsentListed); ++i) {
    if (const auto* finished = std::get_if<Finished>(&outbox.items[i])) report.holding.push_back(finished->task);
  }
  outbox.sent = link_.now();
  link_.Tell(owner, std::move(report));
}

std::vector<TaskId> Reports::ClaimsOf(NodeId owner) const {
  std::vector<TaskId> tasks;
  for (const auto& [task, claim] : claims_.all()) {
    if (claim.owner == owner) tasks.push_back(task);
  }
  return tasks;
}

}  // namespace tine::schedule
