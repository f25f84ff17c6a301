#pragma once

#include <string_view>

namespace tine {

// Whether `glob` matches all of `path`, or one of the folders that it is in. It has *, ?, [...] and \, which go by
// bytes, and only a slash matches a slash. That is glibc's fnmatch with FNM_PATHNAME and FNM_LEADING_DIR, whose answer
// also depends on its locale and its environment.
bool MatchesGlob(std::string_view glob, std::string_view path);

}  // namespace tine
