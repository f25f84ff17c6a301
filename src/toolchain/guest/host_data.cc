// Where the C library would ask the host for what a task does not have.
#include <algorithm>
#include <cstddef>
#include <string_view>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {
namespace {

// As opposed to a rule such as CET-1CEST, which has an offset and needs no file.
bool NeedsZoneFile(std::string_view zone) {
  if (zone.starts_with("Etc/GMT+") || zone.starts_with("Etc/GMT-")) return !zone.substr(8).starts_with('0');
  if (zone.starts_with("Etc/")) zone.remove_prefix(4);
  constexpr std::string_view kSameAsUtc[] = {"",          "UTC",  "UCT",        "GMT",           "Greenwich",
                                             "Universal", "Zulu", "posixrules", "/etc/localtime"};
  if (std::ranges::find(kSameAsUtc, zone) != std::end(kSameAsUtc)) return false;
  return zone.find_first_of("0123456789") == zone.npos || zone.find('/') < zone.find(',');  // A path may have digits.
}

}  // namespace

extern "C" {

// getpwuid and its like first try the socket of a cache daemon. There is none, and they go on without it.
void* __wrap___nscd_get_map_ref() { return reinterpret_cast<void*>(-1); }
void* __wrap___nscd_get_mapping() { return reinterpret_cast<void*>(-1); }
int __wrap___nscd_open_socket() { return -1; }

// The library would take a zone that it cannot find for UTC.
[[gnu::weak]] extern int __use_tzfile;
[[gnu::weak]] void __real___tzfile_read(const char* zone, std::size_t extra_bytes, char** extra);
void __wrap___tzfile_read(const char* zone, std::size_t extra_bytes, char** extra) {
  __real___tzfile_read(zone, extra_bytes, extra);
  if (__use_tzfile != 0 || zone == nullptr || !NeedsZoneFile(zone)) return;
  FailTask(PrivateString("a task has no file for the time zone ") + zone +
           ": give TZ a rule such as CET-1CEST,M3.5.0,M10.5.0/3, or the path of an input");
}

}  // extern "C"
}  // namespace tine::guest
