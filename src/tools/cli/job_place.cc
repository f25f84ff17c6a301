#include "tools/cli/job_place.h"

#include <algorithm>
#include <array>
#include <string>

#include "base/hash.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

bool IsCheckout(const fs::path& folder) {
  std::error_code ignored;
  return std::ranges::any_of(std::array{".git", ".hg", ".svn"},
                             [&](const char* name) { return fs::exists(folder / name, ignored); });
}

// A date, a build's number or a commit, but not rv32 or axi128.
bool IsNumbered(const std::string& folder) {
  constexpr std::ptrdiff_t kFewestDigits = 4;
  return std::ranges::count_if(folder, [](char letter) { return letter >= '0' && letter <= '9'; }) >= kFewestDigits;
}

std::string PlaceOf(const fs::path& path) {
  if (path.empty()) return "";
  std::error_code ignored;
  const fs::path whole = fs::absolute(path, ignored).lexically_normal();
  fs::path top = whole.parent_path();
  while (top.has_relative_path() && !IsCheckout(top)) top = top.parent_path();
  if (!top.has_relative_path()) top = fs::current_path(ignored);
  std::string place;
  for (const fs::path& folder : whole.lexically_relative(top).parent_path()) {
    place += (IsNumbered(folder) ? "#" : folder.native()) + "/";
  }
  return place + whole.filename().native();
}

}  // namespace

std::uint64_t PlaceOfJob(const fs::path& program, const fs::path& list) {
  return std::hash<Hash>()(HashValues("place of a job", PlaceOf(program), PlaceOf(list))) | 1;
}

}  // namespace tine
