// A `pass` must be evidence. Text that is pasted from a log can be an expression that nearly any line satisfies.
#pragma once

#include <string>

#include "base/error.h"

namespace tine {

// As CheckPattern. It is also kBadInput, with the spelling that was meant, if an empty line or any one letter of a set
// satisfies it, or if it has a word in brackets. The empty expression stands for none.
Result<> CheckPassPattern(const std::string& pattern);

}  // namespace tine
