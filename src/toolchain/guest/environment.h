// The variables that a job gives its program, and which of them the program has asked for.
#pragma once

#include <optional>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Adds the job's and the test's to the fixed ones. Before the program's first constructor.
void StartEnvironment();

// In a test, as it leaves a shared boot. If it differs in one that had been used, this changes nothing, and says how.
std::optional<PrivateString> TakeOwnEnvironment();

// What getenv finds goes to NoteRead. If the program uses `environ` itself, this gives it every variable.
void ReportUnseenReadsOfVariables();

}  // namespace tine::guest
