#include "base/affinity.h"

namespace tine {

std::vector<int> CoresOfThisThread() {
  std::vector<int> cores;
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

Pin::Pin(pid_t thread, int core) : thread_(thread) {
  cpu_set_t allowed;
  if (sched_getaffinity(thread, sizeof allowed, &allowed) != 0 || !CPU_ISSET(core, &allowed)) return;
  cpu_set_t only{};
  CPU_SET(core, &only);
  if (sched_setaffinity(thread, sizeof only, &only) == 0) allowed_ = allowed;
}

Pin::~Pin() {
  if (allowed_) sched_setaffinity(thread_, sizeof *allowed_, &*allowed_);
}

}  // namespace tine
