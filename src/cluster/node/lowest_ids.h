#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/memory/budget.h"
#include "cluster/catalog/messages.h"

namespace tine {

// One part of a list of runs. It sees all go by, in any order, and keeps the lines of the lowest ids from `first` on,
// as far as they fit in a sixteenth of --memory.
template <class Line>
class LowestIds {
 public:
  explicit LowestIds(RunId first) : first_(first) {}

  bool Wants(RunId run) const { return run >= first_ && (!next_ || run < *next_); }
  // Only if it is wanted.
  void Add(RunId run, Line line) {
    bytes_ += SizeOf(lines_.insert_or_assign(run, std::move(line)).first->second);
    while (bytes_ > most_bytes_ && lines_.size() > 1) {
      const auto last = lines_.extract(std::prev(lines_.end()));
      next_ = last.key();
      bytes_ -= SizeOf(last.mapped());
    }
  }

  // From which to ask again, if some were left out.
  std::optional<RunId> next() const { return next_; }
  std::vector<Line> Take() {
    std::vector<Line> lines;
    lines.reserve(lines_.size());
    while (!lines_.empty()) lines.push_back(std::move(lines_.extract(lines_.begin()).mapped()));
    return lines;
  }

 private:
  static std::uint64_t SizeOf(const Line& line) { return sizeof line + Encode(line).size(); }

  const RunId first_;
  const std::uint64_t most_bytes_ = 16 * BufferBytes(4 << 20);
  std::map<RunId, Line> lines_;
  std::uint64_t bytes_ = 0;
  std::optional<RunId> next_;
};

}  // namespace tine
