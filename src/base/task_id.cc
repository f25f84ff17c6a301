#include "base/task_id.h"

#include <charconv>

namespace tine {

std::optional<TaskId> TaskId::Parse(std::string_view text) {
  TaskId id;
  for (const char* next = text.begin();; ++next) {
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(next, text.end(), number);
    if (error != std::errc() || number >= kSecondTry) return std::nullopt;
    id = id.Child(number);
    next = end;
    if (next == text.end()) return id.Valid() ? std::optional(id) : std::nullopt;
    if (*next != '.') return std::nullopt;
  }
}

TaskId TaskId::Child(std::uint32_t number) const {
  std::string path = path_;
  for (int shift = 24; shift >= 0; shift -= 8) path.push_back(static_cast<char>(number >> shift));
  return TaskId(std::move(path));
}

TaskId TaskId::Name() const {
  std::string path = path_;
  for (std::size_t at = 0; at < path.size(); at += kStepBytes) path[at] &= 0x7f;
  return TaskId(std::move(path));
}

std::string TaskId::ToString() const {
  std::string text;
  for (std::size_t level = 0; level < path_.size() / kStepBytes; ++level) {
    if (level > 0) text += '.';
    text += std::to_string(FirstTryOf(NumberAt(level)));
  }
  return text;
}

}  // namespace tine
