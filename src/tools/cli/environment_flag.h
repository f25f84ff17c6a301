// What a job learns of the environment: the values of --env, and only the names of this process's own.
#pragma once

#include <vector>

#include "execute/task/variables.h"

namespace tine {

// Each is NAME=VALUE, and the last for a name stands. Every error is kBadInput.
Result<Variables> ParseVariables(const std::vector<std::string>& flags);

// For JobSpec::submitters_variables.
Bytes DigestOwnEnvironment();

}  // namespace tine
