#include "tools/client/interruption.h"

#include "base/threads.h"

#include <semaphore.h>

#include <csignal>
#include <cstdio>
#include "base/wakeup.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Posting it is one of the few things that a signal handler may do.
sem_t interrupted;
std::atomic<int> latest_signal = 0;

void Handle(void (*handler)(int)) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // Under nohup, a hang-up stays ignored.
    if (std::signal(number, handler) == SIG_IGN && number == SIGHUP) std::signal(number, SIG_IGN);
  }
}

}  // namespace

Interruption::Interruption() {
  sem_init(&interrupted, /*pshared=*/0, /*value=*/0);
  for (const int warning : {SIGUSR1, SIGUSR2}) std::signal(warning, SIG_IGN);
  Handle([](int number) {
    latest_signal = number;
    sem_post(&interrupted);
  });
  listener_ = StartThread([this](const std::stop_token& leaving) {
    while (sem_wait(&interrupted) != 0) continue;
    stop_.request_stop();
    // `timeout` sends its signal twice, to the process and to the group. That is not a second request.
    Sleep(250ms, leaving);
    Handle(SIG_DFL);
    if (Sleep(2s, leaving))
      std::fputs("\ntine: still stopping the run and saving its results; interrupt again to leave now\n", stderr);
  });
}

int Interruption::signal() { return latest_signal; }

Interruption::~Interruption() {
  listener_.request_stop();
  sem_post(&interrupted);
}

}  // namespace tine
