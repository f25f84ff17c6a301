#include "tools/client/shared_home.h"

#include <algorithm>

#include "base/quoted.h"
#include "runs/run/run_id.h"
#include "runs/vault/foreign_vault.h"
#include "runs/vault/host_claim.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr char kHostsFolder[] = "hosts";

fs::path PathFromEnvironment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

bool HasVault(const fs::path& home) {
  std::error_code ignored;
  return fs::exists(home / "vault", ignored);
}

}  // namespace

std::optional<fs::path> UsualFolder() {
  if (!PathFromEnvironment("TINE_HOME").empty()) return std::nullopt;
  if (const auto data = PathFromEnvironment("XDG_DATA_HOME"); data.is_absolute()) return data / "tine";
  if (const auto home = PathFromEnvironment("HOME"); !home.empty()) return home / ".local/share/tine";
  return std::nullopt;
}

fs::path HomeOfThisHost(const fs::path& usual_folder) {
  fs::path own = usual_folder / kHostsFolder / NameOfThisHost(usual_folder);
  if (HasVault(own)) return own;
  // A shared one is never begun, since hosts that start together would all choose it.
  const bool may_serve = HasVault(usual_folder) || IsOnLocalDisk(usual_folder);
  const Result<> is_own = CheckHostClaim(usual_folder);
  return may_serve && (is_own || is_own.error().kind != ErrorKind::kBadInput) ? usual_folder : own;
}

std::vector<OtherHome> OtherHomes() {
  const std::optional<fs::path> usual = UsualFolder();
  if (!usual) return {};
  std::vector<fs::path> folders = {*usual};
  std::error_code error;
  for (fs::directory_iterator entry(*usual / kHostsFolder, error); entry != end(entry); entry.increment(error)) {
    folders.push_back(entry->path());
  }
  std::erase(folders, HomeOfThisHost(*usual));
  std::vector<OtherHome> homes;
  for (const fs::path& folder : folders) {
    if (HasVault(folder)) homes.push_back({OwnerOf(folder), folder});
  }
  std::ranges::sort(homes, {}, &OtherHome::host);
  return homes;
}

Result<> CheckIsInNone(const std::vector<OtherHome>& homes, std::string_view id_prefix) {
  for (const auto& [host, folder] : homes) {
    const Result<RunId> run = FindRunId(id_prefix, GlimpseRunsIn(folder / "vault"));
    if (!run) continue;
    return Fail(ErrorKind::kNotFound,
                "run {} is kept by {}, in {}; give this command there or, once no tine is running there, delete "
                "host-claim in that folder and set TINE_HOME to it",
                ToString(*run), host, folder.native());
  }
  return {};
}

}  // namespace tine
