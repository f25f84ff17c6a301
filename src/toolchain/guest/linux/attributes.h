// What Linux keeps about a file beside its bytes. The node knows nothing of it, so no output has it.
// name_changes.h brings a child's to its parent.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <optional>
#include <string_view>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct Attributes {
  ino_t inode;                 // It stays with a file that is renamed, and a later file of the old name has another.
  std::optional<mode_t> mode;  // The permissions, unless they are the usual ones.
  timespec accessed = {};
  timespec modified = {};
  bool has_times = false;    // Others stay at 1970, so that writing a file does not read the clock.
  bool was_written = false;  // Since `modified` was set.
};

Attributes AttributesAt(std::string_view path);
// These never read the clock.
ino_t InodeAt(std::string_view path);
std::optional<mode_t> ModeAt(std::string_view path);
PrivateMap<PrivateString, mode_t> UnusualModes();  // By path.
bool HasTimesAt(std::string_view path);
Attributes& ChangeAttributesAt(const PrivateString& path);
// Leaves the usual ones, with a new inode, at `from`.
void MoveAttributes(const PrivateString& from, const PrivateString& to);
// For a path that will never be used again.
void ForgetAttributes(std::string_view path);
void NoteWritten(std::string_view path);

// The logged clock.
timespec TimeNow();

// Whether neither the task nor the user's host forbids any of `wanted`, which is a sum of R_OK, W_OK and X_OK.
bool IsPermitted(std::string_view path, int wanted);

}  // namespace tine::guest
