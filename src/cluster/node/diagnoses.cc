#include "cluster/node/diagnoses.h"

#include "cluster/node/access.h"
#include "cluster/node/run_finder.h"
#include "runs/run/run_id.h"

namespace tine {

Result<Done> KeepDiagnosis(const Catalog& catalog, const User& user, SaveDiagnosis request) {
  request.diagnosis.user = user.name;
  const auto add = [&](RunEntry& entry) -> Result<bool> {
    if (entry.removed()) return NoSuchRun(ToString(entry.id));
    TRY(CheckMayRead(user, entry));
    if (entry.stage != RunStage::kSettled) return Fail(ErrorKind::kBadInput, "the run has not ended");
    TRY(AddDiagnosis(request.diagnosis, entry.diagnoses));
    return true;
  };
  TRY(catalog.table.Update(TRY(FindEntryToChange(catalog, request.run)), add, UnlessRevoked(user)));
  return Done();
}

}  // namespace tine
