#pragma once

#include <deque>
#include <map>

#include "compute/schedule/indexes.h"
#include "execute/task/event.h"
#include "runs/run/salvage.h"

namespace tine::engine {

// Keeps what the root's joins have brought and it has not published, in case the run is aborted. That outlives any one
// attempt at the root.
class JoinedChildren {
 public:
  // A child's text is published before its join is witnessed.
  void OnPublished(const std::vector<TextPiece>& text);
  void OnWitnessed(const std::vector<TaskEvent>& events);

  std::uint32_t forked() const { return forked_; }  // Abandoned ones too.
  const schedule::Indexes& numbers() const { return numbers_; }
  // In the order of their joins. One with nothing to add is left out.
  std::vector<Salvage::Child> ListChildren() const;
  std::optional<Salvage::Child> Find(const TaskId& task) const;
  // What a child that has not been joined has to add.
  Salvage::Child Unjoined(const TaskId& task, TaskResult result) const;

 private:
  std::uint32_t forked_ = 0;
  schedule::Indexes numbers_;
  // By number. They are encoded, which takes an eighth of the memory, since there may be a million.
  std::deque<std::pair<std::uint32_t, Bytes>> children_;
  std::map<std::uint32_t, std::size_t> published_pieces_;  // Of children whose joins are yet to be witnessed.
};

}  // namespace tine::engine
