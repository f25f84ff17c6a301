#include "cluster/node/relay_guard.h"

#include "base/memory/budget.h"
#include "cluster/catalog/results_index.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

// Each takes about 16 bytes, so this is a sixteenth of --memory. Half of the least are the blobs of 64 GiB.
std::size_t MostKnownBlobs() { return std::max<std::size_t>(2 << 20, BufferBytes(256 << 20)); }

// What the user is not known to have is called lacking without a look, so they learn nothing of others' files.
template <class Item>
void OfferOnlyKnown(std::vector<Item>& offered, std::function<void(Result<std::vector<Item>>)>& respond,
                    const auto& is_known) {
  const auto rest = std::ranges::stable_partition(offered, is_known);
  respond = [respond, unknown = std::vector(rest.begin(), rest.end())](Result<std::vector<Item>> lacking) {
    if (lacking) lacking->insert(lacking->end(), unknown.begin(), unknown.end());
    respond(std::move(lacking));
  };
  offered.erase(rest.begin(), rest.end());
}

}  // namespace

RelayGuard::RelayGuard(const Catalog& catalog, const Leads& leads, const ConfigRelay& configs)
    : catalog_(catalog), leads_(leads), configs_(configs), known_(catalog.vault, MostKnownBlobs()) {}

Result<> RelayGuard::Admit(OfferFiles& request, Respond<OfferFiles>& respond) {
  const User& user = *request.asker;
  catalog_.holdings.Expect(request.files, After(std::chrono::seconds(0)));
  const std::vector<FileRef> readable = ReadableFiles(user, request.run).value_or(std::vector<FileRef>());
  OfferOnlyKnown(request.files, respond, [&](const FileRef& file) {
    if (std::ranges::binary_search(readable, file)) known_.AddFile(user, file);
    return known_.HasFile(user, file);
  });
  return {};
}

Result<> RelayGuard::Admit(OfferBlobs& request, Respond<OfferBlobs>& respond) {
  OfferOnlyKnown(request.hashes, respond, [&](const Hash& blob) { return known_.Has(*request.asker, blob); });
  return {};
}

Result<> RelayGuard::Admit(const PutBlobs& request, const Respond<PutBlobs>& /*respond*/) {
  for (const Bytes& blob : request.blobs) known_.Add(*request.asker, std::array{HashBytes(blob)});
  return {};
}

Result<> RelayGuard::Admit(GetBlobs& request, const Respond<GetBlobs>& /*respond*/) {
  // No run is private yet, and a client of that level does not say whose blobs it wants.
  if (configs_.level() < kLevelOfPrivateRuns) return {};
  const User& user = *request.asker;
  std::vector<Hash> withheld;
  std::erase_if(request.hashes, [&](const Hash& blob) {
    if (known_.Has(user, blob)) return false;
    const bool is_here = catalog_.vault.Contains(blob).value_or(true);
    if (is_here) withheld.push_back(blob);
    return !is_here;
  });
  if (withheld.empty()) return {};
  known_.AddBlobsOf(user, TRY(ReadableFiles(user, request.run)), &withheld);
  for (const Hash& blob : withheld) std::erase(request.hashes, blob);
  return {};
}

Result<> RelayGuard::Admit(const ShowRun& request, Respond<ShowRun>& respond) {
  respond = [this, respond, user = *request.asker](Result<RunRecord> record) {
    if (record) known_.AddBlobsOf(user, record->Files());
    respond(std::move(record));
  };
  return CheckMayFollow(*request.asker, request.run);
}

Result<> RelayGuard::Admit(const ShowTest& request, Respond<ShowTest>& respond) {
  respond = [this, respond, user = *request.asker](const Result<ShowTest::Reply>& logs) {
    if (logs && *logs) known_.AddBlobsOf(user, std::array{(*logs)->stdout_text, (*logs)->stderr_text});
    respond(logs);
  };
  return CheckMayFollow(*request.asker, request.run);
}

Result<> RelayGuard::Admit(AskOfTest& request, const Respond<AskOfTest>& /*respond*/) const {
  TRY(CheckMayFollow(*request.asker, request.run));
  request.request.user = request.asker->name;
  const std::string owner = TRY(leads_.Find(request.run))->owner().user;
  if (request.request.kind != TestRequest::Kind::kCancel || owner == request.asker->name) return {};
  return Fail(ErrorKind::kBadInput, "run {} is {}'s; only they and the administrator can cancel its tests",
              ToString(request.run), owner);
}

Result<> RelayGuard::Admit(const ObserveRun& request, const Respond<ObserveRun>& /*respond*/) const {
  return CheckMayFollow(*request.asker, request.run);
}

Result<> RelayGuard::Admit(const WatchRun& request, const Respond<WatchRun>& /*respond*/) const {
  return CheckMayFollow(*request.asker, request.run);
}

ListPossessed::Reply RelayGuard::Serve(const ListPossessed& request) {
  const auto has = [&](const FileRef& file) { return known_.HasFile(request.user, file); };
  ListPossessed::Reply places;
  for (std::uint32_t place = 0; place < request.parts.size(); ++place) {
    const Part& part = request.parts[place];
    if (!has(part.file)) continue;
    const Result<std::vector<FileRef>> files = catalog_.holdings.FilesOf(part);
    if (!files || !std::ranges::all_of(*files, has)) continue;
    if (part.is_results() && !LoadAndCheckResults(catalog_.vault, part.file)) continue;
    // A quota goes by what the part says of its size.
    std::uint64_t bytes = 0;
    for (const FileRef& file : *files) bytes += file.size;
    if (bytes == part.bytes()) places.push_back(place);
  }
  return places;
}

Result<> RelayGuard::Serve(const NoteOwners& request) {
  TRY(catalog_.holdings.NoteOwners(request.owners, request.assigned_in));
  known_.ForgetWhatWasReadable();
  return {};
}

Result<> RelayGuard::CheckMayFollow(const User& user, RunId run) const {
  return TRY(leads_.Find(run))->owner().Admits(user) ? Result<>() : NoSuchRun(ToString(run));
}

Result<std::vector<FileRef>> RelayGuard::ReadableFiles(const User& user, RunId run) const {
  if (run == RunId{}) return {};
  Result<Holdings::Held> held = catalog_.holdings.Find(run);
  if (!held && held.error().kind == ErrorKind::kUnavailable) return std::unexpected(held.error());
  if (!held || !MayRead(user, held->entry.spec)) return {};
  std::ranges::sort(held->pins);
  return std::move(held->pins);
}

}  // namespace tine
