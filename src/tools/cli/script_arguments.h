// A test's arguments follow the last word of a `command` that is a script, which may not be where they were meant to
// go.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tine {

// Why they would miss the program that they are for, and how to spell it. Nothing if there is no such doubt.
std::optional<std::string> DescribeLostArguments(std::string_view script);

}  // namespace tine
