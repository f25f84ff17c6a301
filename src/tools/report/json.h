// Runs as JSON, for the commands and for the page.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "execute/judge/signature.h"
#include "runs/run/manifest.h"
#include "tools/replay/blame.h"
#include "tools/report/test_cases.h"

namespace tine {

using Json = nlohmann::ordered_json;

// On one line, unless there is an `indent`, and with a newline at the end. Bytes that are not UTF-8 become U+FFFD.
std::string Dump(const Json& json, int indent = -1);

// For --result.
Json ResultJson(const Manifest& manifest);
// For `ls --json`: an array of these.
Json RunJson(const RunSummary& run);
Json RunsJson(std::span<const RunSummary> runs);
// For `tests --json`.
Json TestJson(const TestCase& test);
// The same, with what the morning report adds.
Json MorningTestJson(const TestCase& test, const Signatures& signatures);
// For `steps --json` and `blame --json`.
Json StepJson(std::uint64_t number, const Step& step);
Json BlameJson(const Blame& blame);

// The text, with the same replacement made.
std::string AsValidUtf8(const std::string& text);

}  // namespace tine
