// A listed test is of one of two kinds: a bench, which runs the job's program, or a command. Every error is kBadInput.
#pragma once

#include "tools/cli/list_file.h"

namespace tine {

// No key may be given to a test of the other kind, which would ignore it.
Result<> CheckKindsOfKeys(const ListFile& file);

// The command line must have a program if and only if some test is a bench, and each test must get its arguments.
Result<> CheckFitsCommandLine(const ListFile& file, bool has_program, bool has_arguments);

}  // namespace tine
