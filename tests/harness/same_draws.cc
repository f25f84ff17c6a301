// For LD_PRELOAD. The first few numbers from libstdc++'s std::random_device are the same in every process.
#include <sys/random.h>

#include <atomic>

extern "C" unsigned _ZNSt13random_device9_M_getvalEv(void* /*device*/) {
  static std::atomic<int> draws;
  unsigned value = 0x9e3779b9;
  if (++draws > 40) getrandom(&value, sizeof value, 0);
  return value;
}
