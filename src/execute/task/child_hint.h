#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tine {

// What a program or a list says of one child. It decides only when and where the child runs.
struct ChildHint {
  std::string name;
  std::optional<double> cost;  // In the same unit as its siblings'.
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint32_t> kind;  // Siblings of one kind, as are the seeds of a test, take about as long.
};

}  // namespace tine
