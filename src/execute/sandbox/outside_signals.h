#pragma once

#include <signal.h>

namespace tine {

// A terminal, Slurm or systemd sends these to every process of a job. What they mean is for the node to decide, which
// may first want to look at a task or to save it. So every sandbox ignores them, whoever started its node.
inline constexpr int kOutsideSignals[] = {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM};

}  // namespace tine
