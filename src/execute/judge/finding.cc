#include "execute/judge/finding.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tine {

std::string Finding::Sentence() const {
  const std::string_view lead = kind == Kind::kFailLine ? "a line matches fail: "
                                : kind == Kind::kWords  ? "it failed, having printed: "
                                                        : "";
  return fmt::format("{}{}{}", PrefixOf(part), lead, std::string_view(text).substr(0, text.find('\n')));
}

bool AreAllWaived(std::span<const Finding> findings) {
  return !findings.empty() && std::ranges::all_of(findings, [](const Finding& one) { return one.waiver.has_value(); });
}

std::string_view NameOf(Finding::Part part) {
  constexpr std::array kNames = {"", "before", "after"};
  return kNames.at(std::to_underlying(part));
}

std::string PrefixOf(Finding::Part part) {
  return part == Finding::Part::kMain ? "" : fmt::format("{} failed: ", NameOf(part));
}

std::string_view NameOf(Finding::Kind kind) {
  constexpr std::array kNames = {"reason",  "error", "fail",        "count",  "exit", "crash",
                                 "timeout", "words", "no_evidence", "expect", "more"};
  return kNames.at(std::to_underlying(kind));
}

Finding FindingOfReason(std::string_view reason) {
  for (const Finding::Part part : {Finding::Part::kBefore, Finding::Part::kAfter}) {
    const std::string prefix = PrefixOf(part);
    if (reason.starts_with(prefix)) return {.part = part, .text = std::string(reason.substr(prefix.size()))};
  }
  return {.text = std::string(reason)};
}

}  // namespace tine
