// `tine wave`, and the forms of `peek`, `blame` and `diff` that look inside one task.
#pragma once

#include "tools/cli/console.h"
#include "tools/cli/when_flags.h"

namespace tine {

struct SignalFlags : WhenFlags {
  std::string cluster;
  std::optional<std::string> task;
  std::string place;
  std::string scope;
  std::optional<std::uint64_t> from;
  std::optional<std::uint64_t> to;
  std::filesystem::path output;
  bool raw = false;
  bool json = false;
  bool here = false;
};

Result<ExitCode> PeekInTask(SavedRun& saved, const SignalFlags& flags, Console& console);
Result<ExitCode> BlameInTask(SavedRun& saved, const SignalFlags& flags, Console& console);
Result<ExitCode> WriteWave(SavedRun& saved, const SignalFlags& flags, Console& console);
Result<ExitCode> DiffTasks(SavedRun& first, SavedRun& second, const SignalFlags& flags, Console& console);

// Whether they have one job and one input log, so that every task does just the same in both.
bool AreOneExecution(const Manifest& one, const Manifest& other);

}  // namespace tine
