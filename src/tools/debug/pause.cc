#include "tools/debug/pause.h"

#include <algorithm>
#include <csignal>

namespace tine {

std::optional<int> SignalFor(std::int64_t exit_code, std::string_view reason) {
  if (exit_code <= 128 || exit_code > 128 + SIGSYS || reason.starts_with("exit with status ")) return std::nullopt;
  return exit_code - 128;
}

void Stops::Add(const Stops& more) {
  breakpoints.insert(more.breakpoints.begin(), more.breakpoints.end());
  for (const Tracer::Watch& watch : more.watches) {
    if (std::ranges::count(watches, watch) == 0) watches.push_back(watch);
  }
}

}  // namespace tine
