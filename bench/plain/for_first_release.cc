// Linked with --wrap=fopen, this lets release 0.1.0 run rtl.py's benches. It had no shared boot, and did not look for a
// relative name among the inputs.
#include <cstdio>
#include <string>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void tine_branch() {}

std::FILE* __real_fopen(const char* name, const char* mode);
std::FILE* __wrap_fopen(const char* name, const char* mode) {
  return __real_fopen((std::string(*mode == 'r' ? "/in/" : "") + name).c_str(), mode);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
