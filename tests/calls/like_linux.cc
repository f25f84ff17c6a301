// Each case prints the same, and ends by the same signal, in a plain build and under Tine. The argument names it.

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <map>
#include <string>

namespace {

constexpr std::size_t kPage = 4096;
constexpr int kOpen = PROT_READ | PROT_WRITE;

void Show(const char* what, long result) {
  std::printf("%s: %ld %s\n", what, result, result == -1 ? strerrorname_np(errno) : "");
}
#define SHOW(call) Show(#call, call)

volatile char* Map(std::size_t pages, int protection) {
  return static_cast<char*>(mmap(nullptr, pages * kPage, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}
void* Plain(volatile char* bytes) { return const_cast<char*>(bytes); }

// Protections.

void StoreInReadOnlyPage() {
  volatile char* bytes = Map(3, kOpen);
  bytes[kPage] = 7;
  SHOW(mprotect(Plain(bytes + kPage), 1, PROT_READ));
  bytes[kPage - 1] = bytes[2 * kPage] = 1;
  SHOW(bytes[kPage]);
  bytes[kPage] = 8;
}

void LoadFromReservation() {
  volatile char* bytes = Map(1 << 20, PROT_NONE);
  SHOW(mprotect(Plain(bytes), kPage, kOpen));
  SHOW(bytes[5] = 5);
  SHOW(bytes[kPage]);
}

void StoreInReadOnlyMapping() { Map(1, PROT_READ)[0] = 1; }

void StoreInProtectedVariable() {
  alignas(kPage) static volatile char table[2 * kPage] = {1};
  SHOW(mprotect(Plain(table), kPage, PROT_READ));
  SHOW(table[kPage] = table[0]);
  table[0] = 2;
}

void FillOverGuard() {
  constexpr std::size_t kPages = 4096;
  volatile char* bytes = Map(kPages, kOpen);
  mprotect(Plain(bytes + kPages / 2 * kPage), kPage, PROT_NONE);
  std::memset(Plain(bytes), 0, kPages * kPage);
  SHOW(bytes[0]);
}

[[gnu::noinline]] void Recurse(int left) {
  volatile char frame[1024];
  frame[0] = 1;
  if (left > 0) Recurse(left - 1);
  frame[1] = frame[0];
}

// As SystemC makes its threads: each stack is from the heap, with a guard page at its low end.
void CoroutineOverflows() {
  constexpr std::size_t kStackBytes = 16 * kPage;
  static ucontext_t scheduler, thread;
  for (const int depth : {10, 40, 70}) {
    auto* stack = static_cast<char*>(std::aligned_alloc(kPage, 2 * kStackBytes)) + kStackBytes;
    mprotect(stack, kPage - 1, PROT_NONE);
    getcontext(&thread);
    thread.uc_stack = {.ss_sp = stack, .ss_flags = 0, .ss_size = kStackBytes};
    thread.uc_link = &scheduler;
    makecontext(&thread, reinterpret_cast<void (*)()>(Recurse), 1, depth);
    SHOW(swapcontext(&scheduler, &thread));
  }
}

void OpenAgain() {
  volatile char* bytes = Map(64, kOpen);
  for (int round = 0; round < 3; ++round) {
    for (std::size_t page = 0; page < 64; ++page) bytes[page * kPage] = static_cast<char>(bytes[page * kPage] + 1);
    mprotect(Plain(bytes), 64 * kPage, round == 1 ? PROT_READ : PROT_NONE);
    mprotect(Plain(bytes), 64 * kPage, kOpen);
  }
  SHOW(bytes[63 * kPage]);
  SHOW(mprotect(Plain(bytes + 1), 1, PROT_NONE));
  SHOW(mprotect(reinterpret_cast<void*>(kPage << 4), 1, PROT_NONE));
}

void ReuseAfterUnmapping() {
  for (int round = 0; round < 100; ++round) {
    volatile char* bytes = Map(8, kOpen);
    for (std::size_t page = 0; page < 8; ++page) bytes[page * kPage] = 1;
    mprotect(Plain(bytes + round % 8 * kPage), kPage, PROT_NONE);
    munmap(Plain(bytes), 8 * kPage);
  }
}

void CommitWithMapFixed() {
  volatile char* bytes = Map(4, PROT_NONE);
  for (int round = 0; round < 2; ++round) {
    SHOW(mmap(Plain(bytes + kPage), kPage, kOpen, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == bytes + kPage);
    SHOW(bytes[kPage]);
    bytes[kPage] = 9;
  }
  SHOW(bytes[0]);
}

void ProtectionMovesAndStays() {
  volatile char* bytes = Map(2, kOpen);
  bytes[0] = bytes[kPage] = 3;
  mprotect(Plain(bytes), 2 * kPage, PROT_READ);
  SHOW(madvise(Plain(bytes), kPage, MADV_DONTNEED));
  bytes = static_cast<char*>(mremap(Plain(bytes), 2 * kPage, 900 * kPage, MREMAP_MAYMOVE));
  SHOW(bytes[0] + bytes[kPage]);
  bytes[800 * kPage] = 1;
}

void MemoryFile() {
  const int file = memfd_create("ram", MFD_CLOEXEC);
  SHOW(ftruncate(file, kPage));
  auto* bytes = static_cast<char*>(mmap(nullptr, kPage, kOpen, MAP_SHARED, file, 0));
  bytes[1] = 'x';
  mprotect(bytes, kPage, PROT_NONE);
  char byte = 0;
  SHOW(pread(file, &byte, 1, 1) + byte);
  SHOW(fcntl(file, F_GETFD));
}

// Signals.

volatile std::sig_atomic_t caught = 0;

void Count(int /*signal*/) { caught = caught + 1; }

void Describe(int signal, siginfo_t* info, void* /*context*/) {
  sigset_t now;
  sigprocmask(SIG_BLOCK, nullptr, &now);
  stack_t stack;
  sigaltstack(nullptr, &stack);
  std::printf("signal %d, code %d, value %d, blocked %d, stack %d\n", signal, info->si_code,
              info->si_code == SI_QUEUE || info->si_code == SI_TIMER ? info->si_value.sival_int : 0,
              sigismember(&now, signal), stack.ss_flags);
  Count(signal);
}

void Handle(int signal, unsigned flags) {
  struct sigaction action = {};
  action.sa_sigaction = Describe;
  action.sa_flags = static_cast<int>(SA_SIGINFO | flags);
  sigaction(signal, &action, nullptr);
}

sigset_t Mask(int how, int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  sigprocmask(how, &set, nullptr);
  return set;
}

void Raise() {
  static std::array<char, 1 << 16> room;
  const stack_t stack = {.ss_sp = room.data(), .ss_flags = 0, .ss_size = room.size()};
  Handle(SIGUSR1, 0);
  SHOW(raise(SIGUSR1));
  SHOW(sigaltstack(&stack, nullptr));
  Handle(SIGUSR1, SA_NODEFER | SA_ONSTACK | SA_RESETHAND);
  SHOW(raise(SIGCHLD));
  std::signal(SIGTERM, SIG_IGN);
  SHOW(raise(SIGTERM));
  SHOW(kill(getpid(), SIGUSR1));
  raise(SIGUSR1);
}

void Pending() {
  for (const int signal : {SIGUSR2, SIGRTMIN}) {
    Handle(signal, 0);
    Mask(SIG_BLOCK, signal);
    for (int value = 1; value <= 3; ++value) sigqueue(getpid(), signal, {value});
    sigset_t pending;
    SHOW(sigpending(&pending) + sigismember(&pending, signal));
    Mask(SIG_UNBLOCK, signal);
  }
  const sigset_t set = Mask(SIG_BLOCK, SIGHUP);
  const timespec soon = {0, 1000};
  SHOW(sigtimedwait(&set, nullptr, &soon));
  raise(SIGHUP);
  SHOW(sigwaitinfo(&set, nullptr));
  raise(SIGHUP);
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGHUP, SIG_DFL);
  Mask(SIG_UNBLOCK, SIGHUP);
}

void AbortWithHandler() {
  Handle(SIGABRT, 0);
  std::abort();
}

// Timers.

void SetTimer(int which, long microseconds, long interval = 0) {
  const itimerval setting = {{0, interval}, {0, microseconds}};
  setitimer(which, &setting, nullptr);
}

void WatchdogEndsAHang() {
  alarm(1);
  for (volatile bool hangs = true; hangs;) {
  }
}

// The interrupted loop keeps sums in registers of each kind.
void HandlerChangesNoRegister() {
  std::signal(SIGVTALRM, [](int signal) {
    std::array<char, 64> text;
    std::snprintf(text.data(), text.size(), "%f %Lf", caught * 1.5, caught * 2.5L);
    Count(signal);
  });
  SetTimer(ITIMER_VIRTUAL, 1000, 1000);
  long turns = 0, triple = 0;
  double half = 0;
  long double quarter = 0;
  for (; caught < 20; ++turns) triple += 3, half += 0.5, quarter += 0.25L;
  SetTimer(ITIMER_VIRTUAL, 0);
  SHOW(triple == 3 * turns && 2 * half == static_cast<double>(turns) && 4 * quarter == turns);
}

void JumpOutOfHandler() {
  static sigjmp_buf back;
  std::signal(SIGALRM, [](int /*signal*/) { siglongjmp(back, 1); });
  sigsetjmp(back, 1);
  SHOW(caught);
  if (caught == 3) return;
  Count(0);
  SetTimer(ITIMER_REAL, 2000);
  for (volatile bool hangs = true; hangs;) {
  }
}

void WaitsAreInterrupted() {
  Handle(SIGALRM, SA_RESTART);
  SHOW(alarm(100));
  SHOW(alarm(0));
  SetTimer(ITIMER_REAL, 500'000);
  timespec time = {100, 0};
  SHOW(nanosleep(&time, &time));
  SHOW(time.tv_sec > 50 && time.tv_sec < 100);
  SetTimer(ITIMER_REAL, 500'000);
  SHOW(pause());
  SetTimer(ITIMER_REAL, 500'000);
  SHOW(poll(nullptr, 0, -1));
  Mask(SIG_BLOCK, SIGALRM);
  SetTimer(ITIMER_REAL, 1000);
  SHOW(usleep(20'000));
  sigset_t none;
  sigemptyset(&none);
  SHOW(sigsuspend(&none));
  Mask(SIG_UNBLOCK, SIGALRM);

  static sem_t posted;
  sem_init(&posted, 0, 0);
  std::signal(SIGALRM, [](int /*signal*/) { sem_post(&posted); });
  SetTimer(ITIMER_REAL, 1000);
  SHOW(TEMP_FAILURE_RETRY(sem_wait(&posted)));
}

void RestartedSemaphore() {
  static sem_t posted;
  sem_init(&posted, 0, 0);
  std::signal(SIGALRM, [](int /*signal*/) { sem_post(&posted); });
  SetTimer(ITIMER_REAL, 200'000);
  SHOW(sem_wait(&posted));
}

// Each end of a pipe whose other end is closed, in each choice of the three sets.
void SelectEndedPipe() {
  for (const int kept : {0, 1}) {
    std::array<int, 2> ends;
    pipe(ends.data());
    close(ends[1 - kept]);
    for (int choice = 1; choice < 8; ++choice) {
      std::array<fd_set, 3> sets{};
      for (int set = 0; set < 3; ++set) {
        if ((choice >> set & 1) != 0) FD_SET(ends[kept], &sets[set]);
      }
      timeval time{.tv_sec = 0, .tv_usec = 10'000};
      const int count = select(ends[kept] + 1, sets.data(), &sets[1], &sets[2], &time);
      std::printf("%d, %d: %d ready;", kept, choice, count);
      for (const fd_set& set : sets) std::printf(" %d", FD_ISSET(ends[kept], &set));
      std::puts(count == 0 && time.tv_usec != 0 ? " too soon" : "");
    }
  }
}

void PosixTimer() {
  Handle(SIGRTMIN, 0);
  sigevent event = {};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_int = 42;
  timer_t timer = nullptr;
  SHOW(timer_create(CLOCK_MONOTONIC, &event, &timer));
  itimerspec setting = {{0, 0}, {0, 3'000'000}};
  timer_settime(timer, 0, &setting, nullptr);
  while (caught == 0) {
  }
  SHOW(timer_gettime(timer, &setting) + setting.it_value.tv_nsec);
  const sigset_t set = Mask(SIG_BLOCK, SIGRTMIN);
  setting = {{0, 1'000'000}, {0, 1'000'000}};
  timer_settime(timer, 0, &setting, nullptr);
  usleep(50'000);
  SHOW(sigwaitinfo(&set, nullptr));
  SHOW(timer_getoverrun(timer) >= 40);
  SHOW(timer_delete(timer));
}

// Its stdin is a pipe that has "boot", and stays open.
void PollSilentInput() {
  pollfd files[] = {{0, POLLIN, 0}, {1, POLLOUT, 0}, {-1, POLLIN, 0}, {77, POLLIN, 0}};
  SHOW(poll(files, 1, -1));
  SHOW(poll(files, 4, 0));
  for (const pollfd& file : files) SHOW(file.revents);
  int ready = 0;
  SHOW(ioctl(0, FIONREAD, &ready) + ready);
  std::array<char, 16> text;
  fcntl(0, F_SETFL, O_NONBLOCK);
  SHOW(read(0, text.data(), text.size()));
  SHOW(read(0, text.data(), text.size()));
  SHOW(ioctl(0, FIONREAD, &ready) + ready);
  SHOW(poll(files, 1, 20));
  fd_set in, out;
  FD_ZERO(&in);
  FD_SET(0, &in);
  timeval soon = {0, 20'000};
  SHOW(select(1, &in, nullptr, nullptr, &soon));
  SHOW(FD_ISSET(0, &in) + soon.tv_usec);
  FD_SET(0, &in);
  FD_ZERO(&out);
  FD_SET(1, &out);
  SHOW(pselect(2, &in, &out, nullptr, nullptr, nullptr));
  SHOW(2 * FD_ISSET(0, &in) + FD_ISSET(1, &out));
  FD_SET(9, &in);
  SHOW(select(10, &in, nullptr, nullptr, nullptr));
  ready = 0;
  SHOW(ioctl(0, FIONBIO, &ready));
  Handle(SIGALRM, 0);
  SetTimer(ITIMER_REAL, 500'000);
  SHOW(read(0, text.data(), text.size()));
}

// The process.

[[gnu::noinline]] void UseStack() {
  volatile char frame[20 << 20];
  frame[0] = 1;
  SHOW(frame[0]);
}

void Limits() {
  rlimit limit = {0, 0};
  SHOW(setrlimit(RLIMIT_CORE, &limit));
  SHOW(getrlimit(RLIMIT_CORE, &limit) + limit.rlim_max);
  limit = {1, 1};
  SHOW(setrlimit(RLIMIT_CORE, &limit) == 0 && geteuid() != 0);
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = 32 << 20;
  SHOW(setrlimit(RLIMIT_STACK, &limit));
  UseStack();
}

void Scheduling() {
  std::array<char, 16> name;
  SHOW(prctl(PR_SET_NAME, "a name that is too long") + prctl(PR_GET_NAME, name.data()));
  std::puts(name.data());
  SHOW(setpriority(PRIO_PROCESS, 0, 19));
  SHOW(getpriority(PRIO_PROCESS, 0));
  SHOW(sched_get_priority_max(SCHED_FIFO));
  rusage usage;
  SHOW(getrusage(RUSAGE_CHILDREN, &usage) + usage.ru_utime.tv_sec);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
#define CASE(name) {#name, name}
  const std::map<std::string, void (*)()> cases = {CASE(StoreInReadOnlyPage),
                                                   CASE(LoadFromReservation),
                                                   CASE(StoreInReadOnlyMapping),
                                                   CASE(StoreInProtectedVariable),
                                                   CASE(FillOverGuard),
                                                   CASE(CoroutineOverflows),
                                                   CASE(OpenAgain),
                                                   CASE(ReuseAfterUnmapping),
                                                   CASE(CommitWithMapFixed),
                                                   CASE(ProtectionMovesAndStays),
                                                   CASE(MemoryFile),
                                                   CASE(Raise),
                                                   CASE(Pending),
                                                   CASE(AbortWithHandler),
                                                   CASE(WatchdogEndsAHang),
                                                   CASE(HandlerChangesNoRegister),
                                                   CASE(JumpOutOfHandler),
                                                   CASE(WaitsAreInterrupted),
                                                   CASE(RestartedSemaphore),
                                                   CASE(SelectEndedPipe),
                                                   CASE(PosixTimer),
                                                   CASE(PollSilentInput),
                                                   CASE(Limits),
                                                   CASE(Scheduling)};
  cases.at(argv[1])();
}
