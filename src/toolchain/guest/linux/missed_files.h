// The files that a test of a list wanted, and did not find. Its node fails it if a plain run would have found one.
#pragma once

#include <string_view>

namespace tine::guest {

// It has tried in vain to open that path for reading.
void NoteUnread(std::string_view path);
// It has only asked whether that exists, as it may also do before it makes the file.
void NoteLookedFor(std::string_view path);
// As it passes: those that it looked for and never made count as unread.
void ReportLookedFor();
// That output begins with bytes that it was given, which are no evidence of a pass.
void NoteKept(std::string_view name);

}  // namespace tine::guest
