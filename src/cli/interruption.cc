#include "cli/interruption.h"

#include <semaphore.h>

#include <condition_variable>
#include <csignal>
#include <cstdio>

namespace tine {
namespace {

using namespace std::chrono_literals;

// Posting it is one of the few things that a signal handler may do.
sem_t interrupted;

void Handle(void (*handler)(int)) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // Under nohup, a hang-up stays ignored.
    if (std::signal(number, handler) == SIG_IGN && number == SIGHUP) std::signal(number, SIG_IGN);
  }
}

void Pause(std::chrono::milliseconds time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
}

}  // namespace

Interruption::Interruption() {
  sem_init(&interrupted, /*pshared=*/0, /*value=*/0);
  Handle([](int) { sem_post(&interrupted); });
  listener_ = std::jthread([this](const std::stop_token& leaving) {
    while (sem_wait(&interrupted) != 0) continue;
    stop_.request_stop();
    // `timeout` sends its signal twice, to the process and to the group. That is not a second request.
    Pause(250ms, leaving);
    Handle(SIG_DFL);
    Pause(2s, leaving);
    if (!leaving.stop_requested()) std::fputs("\ntine: still stopping the run; interrupt again to leave now\n", stderr);
  });
}

Interruption::~Interruption() {
  listener_.request_stop();
  sem_post(&interrupted);
}

}  // namespace tine
