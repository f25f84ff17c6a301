#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <iostream>

#include "abi/user_folder.h"
#include "base/out_of_threads.h"
#include "base/process.h"
#include "execute/tool/supervisor.h"
#include "tools/cli/command_line.h"
#include "tools/cli/coverage_command.h"
#include "tools/cli/direct_run.h"

namespace tine {
namespace {

// A node has a few descriptors open for each live task and each peer.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Every thread's stack has that size too, and some hold a block or two.
bool HasEnoughStack() {
  constexpr rlim_t kLeastBytes = 256 << 10;
  rlimit limit{};
  if (getrlimit(RLIMIT_STACK, &limit) != 0 || limit.rlim_cur >= kLeastBytes) return true;
  std::cerr << fmt::format("tine: the stack is too small; raise `ulimit -s` to at least {}\n", kLeastBytes >> 10);
  return false;
}

// If one of them is closed, the next file that we opened would be taken for it.
void FillStandardDescriptors() {
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(standard, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

// Other threads may be stuck for the same reason, so nothing is tidied up. All that is on disk survives a kill.
[[noreturn]] void LeaveForLackOfThreads() {
  std::cerr << "tine: this host allows no more threads; end some processes, or raise `ulimit -u` or the control "
               "group's pids.max\n";
  _exit(std::to_underlying(ExitCode::kAborted));
}

// Those threads that are started only once, as by a node, do not wait.
void HandleLackOfThreads() {
  SetGivingUpOnThreads(LeaveForLackOfThreads);
  static const std::terminate_handler usual = std::set_terminate([] {
    try {
      if (std::current_exception()) throw;
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::resource_unavailable_try_again) LeaveForLackOfThreads();
    } catch (...) {  // NOLINT(bugprone-empty-catch): the usual handler says what it is.
    }
    usual();
  });
}

// Becomes the tine-c++ that is beside this program. `argv[0]` is "c++".
ExitCode ExecCompiler(char** argv) {
  std::string compiler = ThisProgram().replace_filename("tine-c++");
  argv[0] = compiler.data();
  execv(argv[0], argv);
  std::cerr << fmt::format("tine: {}; build or install Tine again\n", FailWithErrno(compiler).error().message);
  return ExitCode::kBadUsage;
}

ExitCode Main(int argc, char** argv) {
  // If our caller ignores it, the kernel would discard how each of our children ended.
  std::signal(SIGCHLD, SIG_DFL);
  if (argc > 0 && argv[0] == supervisor::kName) supervisor::Run(argv + 1);
  // Its arguments are clang++'s, so they must not meet our parser.
  if (argc > 1 && std::string_view(argv[1]) == "c++") return ExecCompiler(argv + 1);

  FillStandardDescriptors();
  if (!HasEnoughStack()) return ExitCode::kBadUsage;
  RaiseOpenFileLimit();
  HandleLackOfThreads();
  // A closed pipe and a file that is too large are errors to handle, not reasons to die.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  if (argc > 2 && argv[1] == abi::user_folder::kFlag)
    return static_cast<ExitCode>(RunDirectly({argv + 2, argv + argc}));

  CommandLine command_line;
  command_line.root().add_subcommand("c++", "Build a program; it takes clang++'s arguments");
  AddJobCommands(command_line);
  AddImageCommand(command_line);
  AddListCommand(command_line);
  AddTestsCommand(command_line);
  AddHistoryCommand(command_line);
  AddCoverageCommand(command_line);
  AddDashboardCommand(command_line);
  AddSavedRunCommands(command_line);
  AddBinCommands(command_line);
  AddReplayCommand(command_line);
  AddRerunCommand(command_line);
  AddWhyCommand(command_line);
  AddInspectCommands(command_line);
  AddExportCommands(command_line);
  AddDebugCommand(command_line);
  AddClusterCommands(command_line);
  AddClusterChangeCommands(command_line);
  AddUserCommands(command_line);
  AddNodeCommand(command_line);
  AddDoctorCommand(command_line);
  AddCompletionCommands(command_line);
  return command_line.Run(argc, argv);
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) { return std::to_underlying(tine::Main(argc, argv)); }
