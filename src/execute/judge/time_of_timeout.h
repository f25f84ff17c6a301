// How far a test had come when it timed out. A step keeps that in its reason, whose first line it ends.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tine {

inline constexpr std::string_view kBeforeTimeOfTimeout = ", at simulated time ";

inline std::string WithTimeOfTimeout(std::string reason, std::uint64_t time) {
  return reason.insert(std::min(reason.find('\n'), reason.size()),
                       std::string(kBeforeTimeOfTimeout) + std::to_string(time));
}

inline std::optional<std::uint64_t> TimeOfTimeoutIn(std::string_view reason) {
  const std::size_t at = reason.find(kBeforeTimeOfTimeout);
  if (at == std::string_view::npos) return std::nullopt;
  std::uint64_t time = 0;
  std::from_chars(reason.begin() + at + kBeforeTimeOfTimeout.size(), reason.end(), time);
  return time;
}

}  // namespace tine
