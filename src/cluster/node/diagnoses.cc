#include "cluster/node/diagnoses.h"

#include <set>

#include "cluster/node/access.h"
#include "cluster/node/run_finder.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

bool MaySee(const User& reader, const std::string& owner, const Diagnosis& diagnosis) {
  if (IsAdministrator(reader) || reader.name == diagnosis.user) return true;
  // That a colleague found no cause may only mean that they could not read the job's other runs.
  if (!diagnosis.is_known() && diagnosis.user != owner && diagnosis.user != kAdministrator) return false;
  const auto admits = [&](const Diagnosis::Readers& of_run) {
    return Ownership{of_run.user, of_run.groups}.Admits(reader);
  };
  return !diagnosis.readers.empty() && std::ranges::all_of(diagnosis.readers, admits);
}

}  // namespace

void ShowOnlyReadable(const User& reader, const std::string& owner, std::vector<Diagnosis>& diagnoses) {
  std::erase_if(diagnoses, [&](const Diagnosis& one) { return !MaySee(reader, owner, one); });
  std::ranges::stable_sort(diagnoses, std::greater(),
                           [&](const Diagnosis& one) { return std::pair(one.is_known(), one.user == owner); });
  if (IsAdministrator(reader)) return;
  std::set<TaskId> shown;
  std::erase_if(diagnoses, [&](const Diagnosis& one) { return !shown.insert(one.task).second; });
}

Result<Done> KeepDiagnosis(const Catalog& catalog, const User& user, SaveDiagnosis request) {
  // The administrator's import keeps the name.
  if (!IsAdministrator(user) || request.diagnosis.user.empty()) request.diagnosis.user = user.name;
  const auto add = [&](RunEntry& entry) -> Result<bool> {
    if (entry.removed()) return NoSuchRun(ToString(entry.id));
    TRY(CheckMayRead(user, entry));
    if (entry.stage != RunStage::kSettled) return Fail(ErrorKind::kBadInput, "the run has not ended");
    TRY(AddDiagnosis(request.diagnosis, entry.diagnoses));
    return true;
  };
  const RunEntry entry =
      TRY(catalog.table.Update(TRY(FindEntryToChange(catalog, request.run)), add, UnlessRevoked(user))).entry;
  // etcd may be started over at once, as at the end of an allocation. A holder that is away hears when it is back.
  Errand(catalog.peers).AskAll(entry.Holders(), KeepRun{entry});
  return Done();
}

}  // namespace tine
