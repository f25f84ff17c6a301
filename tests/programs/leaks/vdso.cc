// There is no vDSO, and the kernel's older page of time calls gives no time.
//
// stdout_like: (?s).+

#include <link.h>
#include <sys/auxv.h>

#include <cassert>
#include <cstdio>

#include "probe.h"

int main() {
  assert(getauxval(AT_SYSINFO_EHDR) == 0);
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) { return printf("[%s] %lx\n", object->dlpi_name, object->dlpi_addr), 0; },
      nullptr);
  Probe("vsyscall time", [] {
    timeval now = {};
    reinterpret_cast<long (*)(timeval*, void*)>(0xffffffffff600000)(&now, nullptr);
    Show(now);
  });
  Probe("vsyscall getcpu", [] {
    unsigned cpu = 0;
    reinterpret_cast<long (*)(unsigned*, void*, void*)>(0xffffffffff600800)(&cpu, nullptr, nullptr);
    Show(cpu);
  });
  Probe("vsyscall bytes", [] { Show(reinterpret_cast<void*>(0xffffffffff600000), 64); });
}
