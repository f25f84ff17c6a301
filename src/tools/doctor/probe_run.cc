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

Result<> RunIn(const ScratchFolder& folder, const std::vector<std::string>& job) {
  const fs::path log = folder.path() / "log";
  std::vector environment{"TINE_HOME=" + (folder.path() / "home").string()};
  if (const char* folders = std::getenv("LD_LIBRARY_PATH"))
    environment.push_back(fmt::format("LD_LIBRARY_PATH={}", folders));
  std::vector<std::string> arguments = {ThisProgram(), "run",       "--slots",
                                        "2",           "--timeout", std::to_string(kPatience.count())};
  arguments.insert(arguments.end(), job.begin(), job.end());
  const Process run = TRY(Process::Start({.arguments = arguments, .environment = std::move(environment), .log = log}));
  if (run.AwaitSuccess()) return {};
  return Fail(ErrorKind::kUnavailable, "{}", Complaint(log));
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

Result<> RunProbe() { return RunIn(TRY(TemporaryFolder()), {SupportFile("probe")}); }

Result<> RunProbeCommand() {
  const ScratchFolder folder = TRY(TemporaryFolder());
  const fs::path list = folder.path() / "tests.toml";
  std::error_code error;
  fs::copy_file(SupportFile("probe-command"), folder.path() / "probe", error);
  if (error) return Fail(ErrorKind::kUnavailable, "{}: {}", SupportFile("probe-command").native(), error.message());
  std::ofstream(list) << "[[test]]\nname = 'probe'\ncommand = ['./probe']\n";
  return RunIn(folder, {"--tests", list});
}

}  // namespace tine::doctor
