// Is interrupted or ended at an awkward moment. The first argument names the case, and the second varies it.
#include <sys/time.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cfenv>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>

namespace {

std::string how;

void Spin(long turns) {
  for (volatile long turn = 0; turn != turns; turn = turn + 1) continue;
}

void PassTime(int milliseconds) {
  const auto end = tine::io::now() + std::chrono::milliseconds(milliseconds);
  while (tine::io::now() < end) continue;
}

void SetTimer(int which, long microseconds) {
  const itimerval setting = {.it_value = {.tv_usec = microseconds}};
  setitimer(which, &setting, nullptr);
}

void Fail() {
  if (how == "abort") std::abort();
  if (how == "exit") _exit(3);
  if (how == "throw") throw std::runtime_error("wrong count");
  if (how == "hang") Spin(-1);
  if (how == "crash") __builtin_trap();
  assert(how != "assert");
}

void WaitUnderWatchdog() {
  SetTimer(how == "virtual" ? ITIMER_VIRTUAL : ITIMER_PROF, 500'000);
  const std::clock_t start = std::clock();
  tine::fork([] { PassTime(1500); }).join();
  Spin(100'000);
  assert(std::clock() - start < CLOCKS_PER_SEC / 2);
  std::puts("waited");
  Spin(-1);
}

void SpinUnderWatchdog() {
  SetTimer(ITIMER_VIRTUAL, 900'000);
  Spin(-1);
}

void CountTicks() {
  const std::uint64_t start = (alarm(how == "armed" ? 1000 : 0), tine::ticks());
  for (int round = 0; round < 1000; ++round) Spin(10'000), getppid();
  std::printf("%lu\n", tine::ticks() - start);
}

void PrintUntilSignal() {
  if (how != "default") std::signal(SIGALRM, [](int /*signal*/) { Fail(); });
  std::FILE* log = std::fopen("log", "w");
  ualarm(1 + (tine::io::random() % 5000), 0);
  for (long line = 0;; ++line) {
    for (std::FILE* file : {stdout, log}) std::fprintf(file, "%ld\n", line), std::fflush(file);
  }
}

void WriteRecords() {
  std::ofstream log("log");
  const std::string payload = std::string(8191, '.') + "\n";
  for (long record = 0;; ++record) log << record << "\n" << payload;
}

void ForkInHandler() {
  static long total = 0;
  std::signal(SIGALRM, [](int /*signal*/) { tine::fork([] {}, {.keep = tine::only()}).join(); });
  ualarm(100'000, 0);
  tine::fork([] { PassTime(200); }).join();
  std::printf("total ");
  tine::parallel_for(4, [](std::size_t /*child*/) { total += 1; }, {.reduce = {tine::sum(total)}});
  std::printf("%ld\n", total);
}

void ComputeInHandler() {
  static volatile long double third = 1;
  std::signal(SIGUSR1, [](int /*signal*/) {
    assert(std::fegetround() == FE_TONEAREST && std::fetestexcept(FE_ALL_EXCEPT) == 0);
    std::fesetround(FE_DOWNWARD);
    third = third / 3;
    third = static_cast<double>(third) / 3;
  });
  std::fesetround(FE_UPWARD);
  std::feraiseexcept(FE_DIVBYZERO | FE_OVERFLOW);
  std::raise(SIGUSR1);
  assert(std::fegetround() == FE_UPWARD && std::fetestexcept(FE_ALL_EXCEPT) == (FE_DIVBYZERO | FE_OVERFLOW));
}

class FatalLogger : public std::stringbuf {
  int sync() override {
    std::fputs(str().c_str(), stdout);
    Fail();
    return 0;
  }
};

void FailInFlush() {
  std::ofstream stream("stream");
  stream << "kept\n";
  std::fputs("kept\n", std::fopen("log", "w"));
  std::puts("kept");
  std::clog.rdbuf(new FatalLogger);
  std::clog << "FATAL\n" << std::flush;
}

void FailInCookieWriter() {
  const auto write = [](void* /*cookie*/, const char* bytes, std::size_t size) -> ssize_t {
    std::fwrite(bytes, 1, size, stdout);
    Fail();
    return 0;
  };
  std::puts("kept");
  std::FILE* logger = fopencookie(nullptr, "w", {.write = write});
  std::fputs("FATAL\n", logger);
  std::fflush(logger);
}

template <void (*kThen)()>
void HandleAbort() {
  std::signal(SIGABRT, [](int /*signal*/) { std::puts("closed"), kThen(); });
  Fail();
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> cases = {
      {"WaitUnderWatchdog", WaitUnderWatchdog},
      {"SpinUnderWatchdog", SpinUnderWatchdog},
      {"CountTicks", CountTicks},
      {"PrintUntilSignal", PrintUntilSignal},
      {"WriteRecords", WriteRecords},
      {"ForkInHandler", ForkInHandler},
      {"ComputeInHandler", ComputeInHandler},
      {"FailInFlush", FailInFlush},
      {"FailInCookieWriter", FailInCookieWriter},
      {"HandleAbortAndReturn", HandleAbort<[] {}>},
      {"HandleAbortAndExit", HandleAbort<[] { _exit(0); }>},
      {"HandleAbortAndRaise", HandleAbort<[] { std::signal(SIGABRT, SIG_DFL), std::abort(); }>}};
  how = argc > 2 ? argv[2] : "";
  cases.at(argv[1])();
}
