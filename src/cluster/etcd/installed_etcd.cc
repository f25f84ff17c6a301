#include "cluster/etcd/installed_etcd.h"

#include <sys/mman.h>

#include "base/process.h"
#include "base/small_file.h"

namespace tine::etcd {

Result<> CheckVersion(const std::string& program) {
  constexpr std::chrono::seconds kPatience{30};
  constexpr std::string_view kLabel = "etcd Version: ";
  const Fd output(memfd_create("etcd's version", MFD_CLOEXEC));
  if (!output) return FailWithErrno("cannot ask for etcd's version");
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  const Process process = TRY(
      Process::Start({.arguments = {program, "--version"}, .environment = std::vector<std::string>(), .log = path}));
  while (!process.AwaitEnd(kPatience)) process.Kill();
  const std::string text = TRY(ReadSmallFile(path));
  if (!text.starts_with(kLabel)) return {};
  const std::string version = text.substr(kLabel.size(), text.find('\n') - kLabel.size());
  if (version.starts_with("3.4.") || version.starts_with("3.5.")) return {};
  return Fail(ErrorKind::kBadInput, "{} is etcd {}, which a node cannot run", program, version);
}

}  // namespace tine::etcd
