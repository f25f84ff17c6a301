#pragma once

#include <stop_token>
#include <thread>

namespace tine {

// While this lives, the first SIGINT, SIGTERM or SIGHUP requests a stop, and a second one ends the process.
// SIGUSR1 and SIGUSR2, by which Slurm warns of a time limit, are ignored. There can be only one at a time.
class Interruption {
 public:
  Interruption();
  ~Interruption();

  std::stop_token token() const { return stop_.get_token(); }
  // The one that requested the stop.
  static int signal();

 private:
  std::stop_source stop_;
  std::jthread listener_;
};

}  // namespace tine
