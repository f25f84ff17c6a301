// Processor time and page-fault counts are fixed, or else logged.
//
// logged: yes
// stdout_like: (?s).+

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/times.h>

#include <cstdlib>

#include "probe.h"

int main() {
  Probe("getrusage", [] {
    rusage usage = {};
    Show(getrusage(RUSAGE_SELF, &usage)), Show(usage);
  });
  Probe("times", [] {
    tms usage = {};
    Show(times(&usage)), Show(usage);
  });
  Probe("mincore", [] {
    unsigned char resident[16] = {};
    Show(mincore(aligned_alloc(65536, 65536), 65536, resident)), Show(resident);
  });
}
