#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/fields.h"

namespace tine {

// A task's name: its path in the fork tree, such as 0.17.3. Ids sort parents first, and siblings in fork order.
// The default value names no task.
//
// A child whose heap collided with its parent's has a second try (see abi::Exit::picks). That is another pure function,
// with other blobs and other logged values, so it has another id. Users see the same name for both.
class TaskId {
 public:
  static constexpr std::uint32_t kSecondTry = 1U << 31;  // Added to a child's number.
  static constexpr std::uint32_t FirstTryOf(std::uint32_t number) { return number & ~kSecondTry; }

  TaskId() = default;
  static TaskId Root() { return TaskId().Child(0); }
  static std::optional<TaskId> Parse(std::string_view text);

  bool empty() const { return path_.empty(); }
  bool is_root() const { return path_.size() == kStepBytes; }
  std::size_t depth() const { return path_.size() / kStepBytes - 1; }  // The root's is 0.
  std::uint32_t number() const { return NumberAt(depth()); }           // k, for T.k.

  TaskId Child(std::uint32_t number) const;
  TaskId Parent() const { return TaskId(path_.substr(0, path_.size() - kStepBytes)); }
  TaskId AncestorAt(std::size_t depth) const { return TaskId(path_.substr(0, (depth + 1) * kStepBytes)); }
  bool Contains(const TaskId& other) const { return other.path_.starts_with(path_); }  // Itself, or a descendant.

  // The id that it would have if neither it nor any ancestor were a second try.
  TaskId Name() const;

  std::string ToString() const;
  // Inline, since the scheduler spends much of its time comparing ids that are too short for memcmp to pay.
  std::strong_ordering operator<=>(const TaskId& other) const {
    const std::size_t steps = std::min(path_.size(), other.path_.size()) / kStepBytes;
    if (steps > kMostStepsWithoutMemcmp) return path_ <=> other.path_;
    for (std::size_t at = 0; at < steps; ++at) {
      if (NumberAt(at) != other.NumberAt(at)) return NumberAt(at) <=> other.NumberAt(at);
    }
    return path_.size() <=> other.path_.size();
  }
  bool operator==(const TaskId& other) const { return (*this <=> other) == 0; }

  TINE_FIELDS(path_)
  bool Valid() const { return path_.size() % kStepBytes == 0 && (empty() || NumberAt(0) == 0); }

 private:
  friend std::hash<TaskId>;
  static constexpr std::size_t kStepBytes = 4;
  static constexpr std::size_t kMostStepsWithoutMemcmp = 4;

  explicit TaskId(std::string path) : path_(std::move(path)) {}
  std::uint32_t NumberAt(std::size_t depth) const {
    std::uint32_t number = 0;
    std::memcpy(&number, &path_[depth * kStepBytes], kStepBytes);
    return std::byteswap(number);
  }

  std::string path_;  // Big-endian numbers. A string, so that the usual short ids need no allocation.
};

}  // namespace tine

template <>
struct std::hash<tine::TaskId> {
  std::size_t operator()(const tine::TaskId& id) const noexcept { return std::hash<std::string>()(id.path_); }
};
