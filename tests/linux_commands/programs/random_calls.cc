// random_calls FIRST COUNT: takes that many seeded sequences of system calls, each in a process and a folder of its
// own, and prints each result. Nothing that it prints depends on timing, so Linux and Tine's kernel must agree.

#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <vector>

#include "socket_steps.h"

namespace {

std::vector<const Step*> steps;  // Each as often as its weight.
bool is_child = false;

void TakeSteps(int count) {
  for (; count > 0; --count) {
    const Step& step = *steps[Below(steps.size())];
    Note(step.name);
    step.take();
    Flush();
  }
}

int Signal() { return OneOf({SIGUSR1, SIGUSR2, SIGPIPE, SIGWINCH, SIGRTMIN, SIGRTMIN + 1}); }

sigset_t SomeSignals() {
  sigset_t set;
  sigemptyset(&set);
  for (int i = Below(3); i > 0; --i) sigaddset(&set, Signal());
  return set;
}

void NoteSignals(const sigset_t& set) {
  for (int signal = 1; signal <= SIGRTMIN + 1; ++signal) {
    if (signal != SIGCHLD && sigismember(&set, signal) == 1) Note(signal);
  }
}

// Signals come only during a call of the step's, so `line` is not in use.
void OnSignal(int signal, siginfo_t* info, void* /*context*/) {
  const int error = errno;
  Note("caught " + std::to_string(signal) + "/" + std::to_string(info->si_code));
  if (info->si_code == SI_QUEUE) Note(info->si_value.sival_int);
  sigset_t mask;
  sigprocmask(SIG_BLOCK, nullptr, &mask);
  NoteSignals(mask);
  errno = error;
}

void SetAction(int signal, bool may_be_fatal) {
  struct sigaction action{};
  action.sa_sigaction = OnSignal;
  action.sa_mask = SomeSignals();
  action.sa_flags = SA_SIGINFO | SomeOf({SA_NODEFER, may_be_fatal ? static_cast<int>(SA_RESETHAND) : 0});
  if (Below(4) == 0) action.sa_handler = may_be_fatal && Below(2) == 0 ? SIG_DFL : SIG_IGN;
  Result(sigaction(signal, &action, nullptr));
}

void Await(pid_t child, int options) {
  int status = 0;
  if (Result(waitpid(child, &status, options) == child ? 0 : -1)) Note(status & ~WCOREFLAG);
}

// The parent waits while its child takes steps.
void Fork() {
  if (is_child) return;
  const int ending = OneOf({0, 1, 2});
  const unsigned seed = generator();
  Flush();
  const pid_t child = fork();
  if (child == 0) {
    is_child = true;
    generator.seed(seed);
    TakeSteps(12);
    if (ending == 1) raise(SIGTERM);
    if (ending == 2) execl("/proc/self/exe", "random_calls", nullptr);
    _exit(Below(256));
  }
  Await(child, 0);
}

void ForkAndSignal() {
  const int signal = OneOf({SIGKILL, SIGTERM, SIGSTOP});
  const pid_t child = fork();
  if (child == 0) {
    for (;;) pause();
  }
  Result(waitpid(child, nullptr, WNOHANG));
  Result(kill(child, signal));
  Await(child, WUNTRACED);
  if (signal != SIGSTOP) return;
  Result(kill(child, SIGCONT));
  Await(child, WCONTINUED);
  Result(setpgid(child, 0));
  Result(kill(-child, SIGKILL));
  Await(child, 0);
}

constexpr Step kProcessSteps[] = {
    {"fork", 3, Fork},
    {"fork and signal", 1, ForkAndSignal},
    {"wait", 1, [] { Result(waitpid(-1, nullptr, WNOHANG)); }},
    {"umask", 1, [] { Result(umask(OneOf({0, 022, 077}))); }},
    {"sigaction", 3, [] { SetAction(Signal(), is_child); }},
    {"kill", 4, [] { Result(kill(getpid(), Signal())); }},
    {"raise", 2, [] { Result(raise(Signal())); }},
    {"sigqueue", 2, [] { Result(sigqueue(getpid(), Signal(), {.sival_int = Below(100)})); }},
    {"mask", 4,
     [] {
       const sigset_t set = SomeSignals();
       Result(sigprocmask(OneOf({SIG_BLOCK, SIG_BLOCK, SIG_UNBLOCK, SIG_SETMASK}), &set, nullptr));
     }},
    {"pending", 2,
     [] {
       sigset_t set;
       if (Result(sigpending(&set))) NoteSignals(set);
     }},
    {"sigtimedwait", 2,
     [] {
       const sigset_t set = SomeSignals();
       const timespec no_time{};
       Result(sigtimedwait(&set, nullptr, &no_time));
     }},
};

// What exec has kept.
void DescribeSelf() {
  for (int descriptor = kFirstDescriptor; descriptor < kFirstDescriptor + kDescriptors; ++descriptor)
    Note(TypeOf(descriptor));
  for (const int signal : {SIGUSR1, SIGUSR2, SIGPIPE}) Note(std::signal(signal, SIG_IGN) == SIG_IGN);
  sigset_t set;
  sigprocmask(SIG_BLOCK, nullptr, &set);
  NoteSignals(set);
  Flush();
}

void TakeSequence(int seed) {
  generator.seed(seed);
  const std::string folder = std::to_string(seed);
  if (mkdir(folder.c_str(), 0777) != 0 || chdir(folder.c_str()) != 0) std::abort();
  dup2(epoll_create1(0), kEpoll);
  close(kFirstDescriptor);
  for (const int signal : {SIGUSR1, SIGUSR2, SIGPIPE, SIGRTMIN, SIGRTMIN + 1}) SetAction(signal, false);
  const auto add = [](const auto& list) {
    for (const Step& step : list) steps.insert(steps.end(), step.weight, &step);
  };
  add(kFileSteps);
  if (seed % 2 == 0) add(kProcessSteps);
  for (int i = seed % 3; i > 0; --i) add(kSocketSteps);
  TakeSteps(120);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return DescribeSelf(), 0;
  constexpr uid_t kNobody = 65534;  // Permissions mean nothing to root.
  if (getuid() == 0 && (chmod(".", 0777) != 0 || setgid(kNobody) != 0 || setuid(kNobody) != 0)) return 2;
  close_range(kFirstDescriptor, ~0U, 0);
  umask(022);
  for (char& byte : buffer) byte = static_cast<char>(generator());
  for (int seed = std::atoi(argv[1]), left = std::atoi(argv[2]); left > 0; --left, ++seed) {
    Note("sequence " + std::to_string(seed));
    Flush();
    const pid_t child = fork();
    if (child == 0) return TakeSequence(seed), 0;
    Await(child, 0);
    Flush();
  }
}
