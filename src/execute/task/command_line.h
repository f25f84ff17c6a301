// How the keys of a test that is a command become what its kernel is given. A change here needs new rules.
#pragma once

#include "execute/task/test_part.h"

namespace tine {

// A script's arguments follow its last word, and are also its $1, $2 and so on.
std::vector<std::string> CommandLineOf(const TestPart& test);

// A bench's fixed variables and PWD, unless the test has its own of those names.
std::vector<std::string> EnvironmentOf(const TestPart& test, const std::string& folder);

// Whether it is one of several seeds, and neither its command, its arguments nor its variables have {seed}.
bool LacksItsSeed(const TestPart& test);
// Whether it is one of several seeds, and has {seed} nowhere but in plusargs.
bool HasSeedOnlyInPlusargs(const TestPart& test);
// Whether it is one of several seeds, and that chose none of its `files`.
bool HasSeedOnlyInWords(const TestPart& test);

// The files that are searched as its text is, each after `prefix`: its `logs`, and any that has the name of its text.
std::vector<std::string> LogGlobsOf(const TestPart& test, std::string_view prefix);

// Its `outputs`, with the files by which it is judged.
std::optional<std::vector<std::string>> OutputGlobsOf(const TestPart& test, const CommandSetup& command);
// Those of `outputs`, `logs` and `expect`.
std::vector<std::string> NamedGlobsOf(const TestPart& test, const CommandSetup& command);

}  // namespace tine
