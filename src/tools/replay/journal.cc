#include "tools/replay/journal.h"

namespace tine {

void Journal::Add(TaskEvent event) {
  if (const auto* joined = std::get_if<event::Joined>(&event)) joins_.emplace(joined->child, events_.size());
  events_.push_back(std::move(event));
}

std::vector<TaskEvent> Journal::ThroughJoinOf(const TaskId& child) const {
  auto end = events_.begin() + static_cast<std::ptrdiff_t>(joins_.at(child.number())) + 1;
  if (end != events_.end() && std::holds_alternative<event::Reduced>(*end)) ++end;
  return {events_.begin(), end};
}

}  // namespace tine
