#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/fields.h"

namespace tine {

// How the last writes to a test's stderr fell among those to its stdout. The size of the pieces does not matter.
class TextOrder {
 public:
  // For `size` bytes that come when the streams have those sizes. Bytes that have been noted already are passed over.
  void NoteStderr(std::uint64_t size, std::uint64_t stderr_size, std::uint64_t stdout_size) {
    if (size == 0 || stderr_size < noted_bytes_) return;
    noted_bytes_ = stderr_size + size;
    if (!marks_.empty() && marks_.back().second == stdout_size) return;
    if (marks_.size() == kMostMarks) marks_.erase(marks_.begin());
    marks_.emplace_back(stderr_size, stdout_size);
  }

  // How much of stdout is known to have been written before stderr reached that size.
  std::uint64_t StdoutBefore(std::uint64_t stderr_size) const {
    std::uint64_t known = 0;
    for (const auto& [of_stderr, of_stdout] : marks_) {
      if (of_stderr < stderr_size) known = of_stdout;
    }
    return known;
  }

 private:
  static constexpr std::size_t kMostMarks = 32;

  std::uint64_t noted_bytes_ = 0;
  std::vector<std::pair<std::uint64_t, std::uint64_t>>
      marks_;  // The sizes of stderr and stdout, at each turn of stderr.

 public:
  TINE_FIELDS(noted_bytes_, marks_)
};

}  // namespace tine
