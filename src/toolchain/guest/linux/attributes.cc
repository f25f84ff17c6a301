#include "toolchain/guest/linux/attributes.h"

#include <sys/stat.h>

#include <chrono>

#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

constinit Lazy<PrivateMap<PrivateString, Attributes>> changed;
constinit std::uint64_t moves = 0;

Attributes* Find(std::string_view path) {
  if (!changed.made()) return nullptr;
  const auto found = changed->find(path);
  return found == changed->end() ? nullptr : &found->second;
}

}  // namespace

Attributes AttributesAt(std::string_view path) {
  Attributes* attributes = Find(path);
  if (attributes == nullptr) return {.inode = std::hash<std::string_view>()(path)};
  if (std::exchange(attributes->was_written, false)) attributes->modified = TimeNow();
  return *attributes;
}

ino_t InodeAt(std::string_view path) { return Find(path) == nullptr ? AttributesAt(path).inode : Find(path)->inode; }

std::optional<mode_t> ModeAt(std::string_view path) {
  if (const std::optional<mode_t> mode = NewModeOfUsersFile(path)) return mode;
  return Find(path) == nullptr ? std::nullopt : Find(path)->mode;
}

PrivateMap<PrivateString, mode_t> UnusualModes() {
  PrivateMap<PrivateString, mode_t> modes;
  for (const auto& [path, attributes] : *changed) {
    if (attributes.mode) modes.emplace(path, *attributes.mode);
  }
  return modes;
}

bool HasTimesAt(std::string_view path) { return Find(path) != nullptr && Find(path)->has_times; }

Attributes& ChangeAttributesAt(const PrivateString& path) {
  return changed->insert_or_assign(path, AttributesAt(path)).first->second;
}

void MoveAttributes(const PrivateString& from, const PrivateString& to) {
  const Attributes moved = Find(from) != nullptr ? *Find(from) : AttributesAt(from);
  MoveDate(from, to);
  (*changed)[to] = moved;
  (*changed)[from] = {.inode = Scramble(moved.inode + ++moves)};
}

void ForgetAttributes(std::string_view path) {
  if (Find(path) != nullptr) changed->erase(changed->find(path));
}

void NoteWritten(std::string_view path) {
  DateNow(path);
  if (!HasTimesAt(path)) return;
  Find(path)->was_written = true;
  NoteNameChange(PrivateString(path), NameChange::kTimes);
}

bool IsPermitted(std::string_view path, int wanted) {
  const std::optional<mode_t> mode = ModeAt(path);
  return (wanted & (mode ? ~(*mode >> 6) : UsersEntryAt(path).denied)) == 0;
}

timespec TimeNow() {
  const std::chrono::nanoseconds now = Now();
  return {now / std::chrono::seconds(1), (now % std::chrono::seconds(1)).count()};
}

}  // namespace tine::guest
