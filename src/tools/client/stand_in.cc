#include "tools/client/stand_in.h"

#include "base/threads.h"
#include "base/wakeup.h"

namespace tine {
namespace {

// A lead waits 20 s for its client.
constexpr std::chrono::seconds kPeriod{3};

}  // namespace

StandIn::StandIn(const ClusterLink& link, RunId run)
    : link_(link), run_(run), thread_(StartThread([this](const std::stop_token& stop) { Run(stop); })) {}

void StandIn::While(const std::function<void()>& may_block) {
  due_ = After(kPeriod);
  may_block();
  due_ = Deadline::max();
}

void StandIn::Run(const std::stop_token& stop) {
  while (Sleep(kPeriod, stop)) {
    if (!Passed(due_)) continue;
    ClusterLink link(link_.config());
    link.BeginWait(stop);
    // It asks for no text, and the questions that it hears will be asked again.
    const WatchRun here{.run = run_, .stdout_offset = UINT64_MAX, .stderr_offset = UINT64_MAX, .attendant = ""};
    if (const Result<RunEntry> entry = link.Call(FindRun{run_, /*was_accepted=*/true})) {
      std::ignore = link.Ask(entry->lead.node, here);
    }
  }
}

}  // namespace tine
