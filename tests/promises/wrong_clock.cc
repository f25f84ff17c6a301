// For LD_PRELOAD: moves the time of day by as many seconds as the link $WRONG_CLOCK says, and touches nothing else.
// libfaketime will not do: it also moves the absolute deadline that Asio gives a timerfd, so that timers are lost.

#include <dlfcn.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int status = real(clock, time);
  char offset[32] = {};
  if (status == 0 && clock == CLOCK_REALTIME && readlink(std::getenv("WRONG_CLOCK"), offset, sizeof offset - 1) > 0) {
    time->tv_sec += std::atol(offset);
  }
  return status;
}

// The C library's own versions of these two do not call clock_gettime. OpenSSL uses them to judge certificates.

extern "C" time_t time(time_t* seconds) noexcept {
  timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (seconds) *seconds = now.tv_sec;
  return now.tv_sec;
}

extern "C" int gettimeofday(timeval* time, void*) noexcept {
  timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(time, &now);
  return 0;
}
