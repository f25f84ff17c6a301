// --label.
#pragma once

#include "runs/run/run_spec.h"

namespace tine {

// From words such as "commit=abc". Every error is kBadInput.
Result<Labels> ParseLabels(const std::vector<std::string>& words);

}  // namespace tine
