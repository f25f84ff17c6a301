// /proc, /sys and the host's other files cannot be read, and an input shows none of the host's dates, owners or numbers.
//
// input: data=abc
// stdout_like: (?s).+

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

#include "probe.h"

int main() {
  for (const char* path :
       {"/proc/self/maps", "/proc/self/stat", "/proc/self/environ", "/proc/self/auxv", "/proc/cpuinfo", "/proc/uptime",
        "/proc/sys/kernel/random/uuid", "/sys/devices/system/cpu/online", "/etc/hostname", "/etc/passwd",
        "/etc/localtime", "/in/../etc/passwd", "/in/data", "/in", "/out", "/tmp", "/", "."}) {
    const std::string reason = Probe(path, [=] {
      char bytes[4096] = {};
      struct stat status = {};
      Show(stat(path, &status)), Show(status), Show(read(open(path, O_RDONLY), bytes, sizeof bytes)), Show(bytes);
      assert(!strstr(bytes, "root:"));
      DIR* folder = opendir(path);
      while (dirent* entry = folder ? readdir(folder) : nullptr) printf("%s:%lu ", entry->d_name, entry->d_ino);
    });
    assert(reason.find("root:") == reason.npos);
  }
}
