#include "toolchain/compiler/profiles.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "base/process.h"
#include "base/scratch_folder.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUseFlag = "-fprofile-use=";

Result<> MergeUnder(const Toolchain& toolchain, const fs::path& folder) try {
  const Fd lock = TRY(Fd::Open(folder, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX) != 0) return FailWithErrno(folder.native());
  const fs::path merged = folder / "default.profdata";
  bool is_stale = !fs::exists(merged);
  std::string list;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.path().extension() != ".profraw") continue;
    list += "1," + entry.path().native() + "\n";  // With its weight, since a path may have a comma.
    is_stale = is_stale || entry.last_write_time() > fs::last_write_time(merged);
  }
  if (!is_stale) return {};
  if (list.empty()) {
    return Fail(ErrorKind::kBadInput, "{} has no profile; build with -fprofile-generate, and run that with --out {}",
                folder.native(), folder.native());
  }
  const ScratchFolder scratch = TRY(ScratchFolder::In(folder));
  const fs::path list_file = scratch.path() / "list";
  const fs::path draft = scratch.path() / "merged";
  if (!(std::ofstream(list_file) << list << std::flush)) return FailWithErrno(list_file.native());
  if (!TRY(Process::Start({.arguments = {toolchain.Profdata(), "merge", "-f", list_file, "-o", draft}}))
           .AwaitSuccess()) {
    return Fail(ErrorKind::kBadInput, "cannot merge the profiles under {}; remove any that is named above",
                folder.native());
  }
  fs::rename(draft, merged);
  return {};
} catch (const fs::filesystem_error& error) {
  return Fail(ErrorKind::kBadInput, "{}", error.what());
}

}  // namespace

Result<> MergeProfiles(const Toolchain& toolchain, const Arguments& given) {
  for (const std::string& argument : given) {
    std::error_code ignored;
    if (argument.starts_with(kUseFlag) && fs::is_directory(argument.substr(kUseFlag.size()), ignored)) {
      TRY(MergeUnder(toolchain, argument.substr(kUseFlag.size())));
    }
  }
  return {};
}

}  // namespace tine
