#pragma once

#include <fstream>
#include <string>
#include <string_view>

namespace tine {

// A wild load from that page would succeed here, and fail the task on any other host. No process can unmap it.
inline bool HostLetsVsyscallPageBeRead() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.starts_with("ffffffffff600000-ffffffffff601000 r")) return true;
  }
  return false;
}

inline constexpr std::string_view kIfVsyscallPageCanBeRead =
    "boot the host with `vsyscall=none`, in place of `vsyscall=emulate`, which may be its kernel's default";

}  // namespace tine
