#include "toolchain/kernel/files/missing_files.h"

#include <algorithm>
#include <map>
#include <vector>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostKept = 256;
constexpr std::size_t kMostReported = 8;
constexpr std::size_t kMostPlaces = 4;

// The loader, the C library, make, Perl and Python look for these as a matter of course.
constexpr std::string_view kRoutineParts[] = {
    "/etc/ld.so.", "/locale",       "/glibc-hwcaps",      "/tls/",    "/gconv/", "/__pycache__", "/__init__.", "._pth",
    "/os.py",      "/lib/python31", "/.local/lib/python", "/selinux", ".pmc"};
constexpr std::string_view kRoutineNames[] = {
    "",         "tls", "x86_64", "haswell",    "localtime",      "nsswitch.conf", "resolv.conf", "host.conf",
    "gai.conf", "RCS", "SCCS",   "pyvenv.cfg", "pybuilddir.txt", "Setup.local",   "UTC0"};

struct Missing {
  std::uint64_t order = 0;
  std::vector<std::string> paths;  // The first few, and one more if there were others.
};

std::map<std::string, Missing, std::less<>>& ByName() {
  static std::map<std::string, Missing, std::less<>> missing;
  return missing;
}

std::string Sentence(std::string_view name, const std::vector<std::string>& paths) {
  if (paths.size() == 1) return "could not find " + paths[0];
  std::string sentence = Text("could not find ", name, " in ");
  for (std::size_t i = 0; i < std::min(paths.size(), kMostPlaces); ++i) {
    sentence += Text(i > 0 ? ", " : "", paths[i].substr(0, std::max<std::size_t>(paths[i].rfind('/'), 1)));
  }
  return sentence + (paths.size() > kMostPlaces ? " or elsewhere" : "");
}

constexpr auto kOrderOf = [](const auto& entry) { return entry.second.order; };

}  // namespace

void NoteMissingFile(const std::string& absolute_path) {
  static std::uint64_t count = 0;
  const std::string name(BaseName(absolute_path));
  const auto has = [&](std::string_view part) { return absolute_path.contains(part); };
  if (std::ranges::count(kRoutineNames, name) > 0 || std::ranges::any_of(kRoutineParts, has)) return;
  Missing& missing = ByName()[name];
  missing.order = ++count;
  if (missing.paths.size() <= kMostPlaces && std::ranges::count(missing.paths, absolute_path) == 0) {
    missing.paths.push_back(absolute_path);
  }
  if (ByName().size() > kMostKept) ByName().erase(std::ranges::min_element(ByName(), {}, kOrderOf));
}

void NoteFoundFile(std::string_view path) {
  if (const auto found = ByName().find(BaseName(path)); found != ByName().end()) ByName().erase(found);
}

void ReportMissingFiles() {
  for (std::size_t i = 0; i < kMostReported && !ByName().empty(); ++i) {
    const auto last = ByName().extract(std::ranges::max_element(ByName(), {}, kOrderOf));
    SendToNode(MessageKind::kMissingFile, Sentence(last.key(), last.mapped().paths));
  }
}

}  // namespace tine::kernel
