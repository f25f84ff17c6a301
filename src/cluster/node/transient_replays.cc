#include "cluster/node/transient_replays.h"

#include "cluster/catalog/scratch_run.h"
#include "cluster/node/run_finder.h"

namespace tine {

Result<std::vector<RunEntry>> FindTransientReplays(const Catalog& catalog, std::span<const RunId> runs) {
  if (runs.empty()) return {};
  std::set<std::string> names;
  for (const RunId run : runs) names.insert({NameOfReplay(run), std::string(kTrialPrefix) + ToString(run)});
  std::vector<RunEntry> replays;
  for (std::optional<RunId> first = RunId{}; first;) {
    const ListRunsFrom::Reply some = TRY(ListSummaries(catalog, User{std::string(kAdministrator)}, {*first}));
    for (const RunSummary& run : some.runs) {
      if (!names.contains(run.name)) continue;
      RunEntry entry = TRY(catalog.table.Read(run.id)).entry;
      if (IsTransientReplay(entry)) replays.push_back(std::move(entry));
    }
    first = some.next;
  }
  return replays;
}

}  // namespace tine
