// However it is asked, there is one processor. Verilator starts a thread for each of the others.

#include <sched.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <cassert>
#include <thread>

int main() {
  cpu_set_t set;
  assert(sched_getaffinity(0, sizeof set, &set) == 0 && CPU_COUNT(&set) == 1);
  assert(std::thread::hardware_concurrency() == 1 && get_nprocs() == 1 && get_nprocs_conf() == 1);
  assert(sysconf(_SC_NPROCESSORS_ONLN) == 1 && sysconf(_SC_NPROCESSORS_CONF) == 1);
}
