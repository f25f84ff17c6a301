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

// etcd may be started over at once, as at the end of an allocation. A holder that is away hears when it is back.
void TellHolders(const Catalog& catalog, const RunEntry& entry) {
  if (entry.stage == RunStage::kSettled) Errand(catalog.peers).AskAll(entry.Holders(), KeepRun{entry});
}

// Who may read each run that the diagnosis tells of, now. What it says itself may be as old as an export. A run that is
// not here, or that `user` may not read, has nobody.
Result<std::map<RunId, Ownership>> PresentOwners(const Catalog& catalog, const User& user, const Diagnosis& diagnosis) {
  std::map<RunId, Ownership> owners;
  for (const Diagnosis::Readers& named : diagnosis.readers) {
    const StoredEntry stored = TRY(catalog.table.Read(named.run));
    const Ownership owner = Ownership::Of(stored.entry.spec);
    const bool is_known = stored.revision != 0 && !owner.user.empty() && owner.Admits(user);
    owners[named.run] = is_known ? owner : Ownership{.groups = Groups()};
  }
  return owners;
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

Result<> NoteReadersInDiagnoses(const Catalog& catalog, const std::map<RunId, Ownership>& owners) {
  const auto renewed = [&](const RunEntry& entry) -> std::optional<RunEntry> {
    std::optional<RunEntry> next;
    for (std::size_t i = 0; i < entry.diagnoses.size(); ++i) {
      for (std::size_t j = 0; const auto& [run, user, groups] : entry.diagnoses[i].readers) {
        if (const auto now = owners.find(run); now != owners.end() && now->second != Ownership{user, groups}) {
          if (!next) ++next.emplace(entry).version;
          next->diagnoses[i].readers[j] = {run, now->second.user, now->second.groups};
        }
        ++j;
      }
    }
    return next;
  };
  std::vector<RunId> runs;
  for (const StoredEntry& stored :
       TRY(ListDespiteDamage(catalog, [&](const RunEntry& entry) { return renewed(entry).has_value(); })))
    runs.push_back(stored.entry.id);
  TRY(catalog.table.UpdateAll(
      runs, [&](const StoredEntry& stored) -> Result<std::optional<RunEntry>> { return renewed(stored.entry); }));
  for (const RunId run : runs) TellHolders(catalog, TRY(catalog.table.Read(run)).entry);
  return {};
}

Result<Done> KeepDiagnosis(const Catalog& catalog, const User& user, SaveDiagnosis request) {
  // The administrator's import keeps the name.
  if (!IsAdministrator(user) || request.diagnosis.user.empty()) request.diagnosis.user = user.name;
  std::vector<Diagnosis> only_to_check;
  TRY(AddDiagnosis(request.diagnosis, only_to_check));  // That bounds the runs to look up.
  const std::map<RunId, Ownership> owners = TRY(PresentOwners(catalog, user, request.diagnosis));
  for (Diagnosis::Readers& named : request.diagnosis.readers) {
    named = {named.run, owners.at(named.run).user, owners.at(named.run).groups};
  }
  const auto add = [&](RunEntry& entry) -> Result<bool> {
    if (entry.removed()) return NoSuchRun(ToString(entry.id));
    TRY(CheckMayRead(user, entry));
    if (entry.stage != RunStage::kSettled) return Fail(ErrorKind::kBadInput, "the run has not ended");
    TRY(AddDiagnosis(request.diagnosis, entry.diagnoses));
    return true;
  };
  const RunEntry entry =
      TRY(catalog.table.Update(TRY(FindEntryToChange(catalog, request.run)), add, UnlessRevoked(user))).entry;
  TellHolders(catalog, entry);
  // An assignment that was made meanwhile may not have found this diagnosis.
  if (TRY(PresentOwners(catalog, user, request.diagnosis)) != owners) {
    const User administrator = {.name = std::string(kAdministrator)};
    TRY(NoteReadersInDiagnoses(catalog, TRY(PresentOwners(catalog, administrator, request.diagnosis))));
  }
  return Done();
}

}  // namespace tine
