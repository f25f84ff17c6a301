#pragma once

#include "tools/cli/console.h"
#include "tools/cli/exit_code.h"
#include "tools/replay/omissions.h"

namespace tine {

// Names what an answer leaves out, and gives its exit code. A difference that was found stands whatever was left out,
// so only kOk changes, to kBadUsage.
inline ExitCode Conclude(ExitCode if_complete, const Omissions& omissions, Console& console) {
  for (const std::string& omission : omissions) console.Say("tine: " + omission);
  return if_complete == ExitCode::kOk && !omissions.empty() ? ExitCode::kBadUsage : if_complete;
}

}  // namespace tine
