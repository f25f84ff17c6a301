#include "tools/doctor/probe_run.h"

#include <fstream>

#include "base/process.h"
#include "base/scratch_folder.h"

namespace tine::doctor {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kPatience{60};

Result<ScratchFolder> TemporaryFolder() {
  const char* chosen = std::getenv("TMPDIR");
  return ScratchFolder::In(chosen == nullptr ? "/tmp" : chosen);
}

// A compiler's first error says the most, and otherwise the last line.
std::string Complaint(const fs::path& log) {
  std::ifstream lines(log);
  std::string complaint = "it ended without a word";
  for (std::string line; !complaint.contains("error: ") && std::getline(lines, line);) {
    if (!line.contains("linker command failed")) complaint = line;  // The linker has just said why.
  }
  return complaint;
}

}  // namespace

Result<> CompileProbe() {
  const ScratchFolder folder = TRY(TemporaryFolder());
  const fs::path log = folder.path() / "log";
  const Process compiler = TRY(Process::Start(
      {.arguments = {ThisProgram(), "c++", SupportFile("probe.cc"), "-o", folder.path() / "probe"}, .log = log}));
  if (compiler.AwaitSuccess()) return {};
  return Fail(ErrorKind::kUnavailable, "{}", Complaint(log));
}

Result<> RunProbe() {
  const ScratchFolder folder = TRY(TemporaryFolder());
  const fs::path log = folder.path() / "log";
  std::vector environment{"TINE_HOME=" + (folder.path() / "home").string()};
  if (const char* folders = std::getenv("LD_LIBRARY_PATH"))
    environment.push_back(fmt::format("LD_LIBRARY_PATH={}", folders));
  const Process run = TRY(Process::Start({.arguments = {ThisProgram(), "run", "--slots", "2", "--timeout",
                                                        std::to_string(kPatience.count()), SupportFile("probe")},
                                          .environment = std::move(environment),
                                          .log = log}));
  if (run.AwaitSuccess()) return {};
  return Fail(ErrorKind::kUnavailable, "{}", Complaint(log));
}

}  // namespace tine::doctor
