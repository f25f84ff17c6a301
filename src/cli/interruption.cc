#include "cli/interruption.h"

#include <semaphore.h>

#include <csignal>

namespace tine {
namespace {

// Posting it is one of the few things that a signal handler may do.
sem_t interrupted;

void Handle(void (*handler)(int)) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // Under nohup, a hang-up stays ignored.
    if (std::signal(number, handler) == SIG_IGN && number == SIGHUP) std::signal(number, SIG_IGN);
  }
}

}  // namespace

Interruption::Interruption() {
  sem_init(&interrupted, /*pshared=*/0, /*value=*/0);
  Handle([](int) { sem_post(&interrupted); });
  listener_ = std::jthread([this](const std::stop_token& leaving) {
    while (sem_wait(&interrupted) != 0) continue;
    stop_.request_stop();
    // `timeout` sends its signal twice, to the process and to the group. That is not a second request.
    for (int i = 0; i < 50 && !leaving.stop_requested(); ++i) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    Handle(SIG_DFL);
  });
}

Interruption::~Interruption() {
  listener_.request_stop();
  sem_post(&interrupted);
}

}  // namespace tine
