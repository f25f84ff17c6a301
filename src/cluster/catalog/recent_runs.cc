#include "cluster/catalog/recent_runs.h"

#include "cluster/catalog/run_index.h"

namespace tine {
namespace {

constexpr std::uint64_t kBytesBesideSummary = 256;

}  // namespace

void RecentRuns::Set(const StoredEntry& stored) {
  const RunEntry& entry = stored.entry;
  if (const Run* known = Find(entry.id); known != nullptr && known->revision == stored.revision) return;
  Erase(entry.id);
  if (entry.stage == RunStage::kRecorded || entry.removed() || entry.spec.excerpt) return;
  Run run{.revision = stored.revision,
          .era = entry.era(),
          .epoch = entry.epoch,
          .is_settled = entry.stage == RunStage::kSettled,
          .submit_time = entry.spec.submit_time,
          .summary = Encode(ListedSummaryOf(entry))};
  run.summary.shrink_to_fit();
  if (!run.is_settled) run.sources = {entry.lead.node};
  if (entry.has_settled_results()) run.sources = NodesOf(entry.results()->holders);
  bytes_ += kBytesBesideSummary + run.summary.size();
  by_age_.insert(AgeOf(entry.id, run));
  runs_.emplace(entry.id, std::move(run));
  while (bytes_ > most_bytes_) Erase(std::get<RunId>(*by_age_.begin()));
}

void RecentRuns::Erase(RunId run) {
  const auto gone = runs_.extract(run);
  if (!gone) return;
  bytes_ -= kBytesBesideSummary + gone.mapped().summary.size();
  by_age_.erase(AgeOf(run, gone.mapped()));
}

const RecentRuns::Run* RecentRuns::Find(RunId run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second;
}

}  // namespace tine
