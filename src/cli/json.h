// All the JSON that the commands for runs write. Bytes that are not UTF-8 become U+FFFD.
#pragma once

#include <span>
#include <string>

#include "replay/blame.h"
#include "run/manifest.h"

namespace tine {

// For --result.
std::string ResultJson(const Manifest& manifest);
// For `ls --json`: an array.
std::string RunsJson(std::span<const RunSummary> runs);
// For `steps --json`: one line.
std::string StepJson(std::uint64_t number, const Step& step);
std::string BlameJson(const Blame& blame);

// The text, with the same replacement made.
std::string AsValidUtf8(const std::string& text);

}  // namespace tine
