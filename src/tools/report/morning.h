// The morning report: which runs it covers, and which of them went wrong in the same way.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "execute/judge/signature.h"
#include "runs/run/manifest.h"

namespace tine {

struct RunFilter {
  std::chrono::milliseconds since{};  // Since 1970. Only a run that had ended by then is left out.
  std::string user;                   // Empty: anyone.
  std::string night;                  // Empty: any, or none.
  bool drops_copies = false;          // For what counts runs.

  // Oldest first.
  std::vector<RunSummary> Apply(std::vector<RunSummary> runs) const;
};

// The moment that is `age` ago, which is such as "90m", "12h" or "3d". "all" is 1970.
Result<std::chrono::milliseconds> ParseSince(std::string_view age);

struct FailureGroup {
  RunStatus status;
  std::string signature;
  std::vector<RunSummary> runs;  // In the order given. Each has a cause.
};

// Of the runs that ended other than ok. Wrong answers come before runs with none, and then larger groups first.
std::vector<FailureGroup> GroupFailures(std::span<const RunSummary> runs);

// The commands that look into a run that has a cause, without any --cluster. Empty if it never started.
struct Commands {
  std::string replay;
  std::string debug;
};
Commands CommandsFor(const RunSummary& run);

}  // namespace tine
