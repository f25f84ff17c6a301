#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>

namespace tine {

// What to tell the user whose `outputs` do not have that file, if it is one that a failure would need.
inline std::optional<std::string> WarnOfDroppedWaveform(std::string_view name) {
  for (const std::string_view end : {".vcd", ".vcd.gz", ".fst", ".ghw", ".lxt", ".lxt2", ".fsdb", ".vpd", ".wlf"}) {
    if (!name.ends_with(end)) continue;
    return fmt::format("the waveform {} was not kept, since no glob of `outputs` matches it; a star matches no slash",
                       name);
  }
  return std::nullopt;
}

}  // namespace tine
