#include "base/out_of_threads.h"

#include <atomic>

namespace tine {
namespace {

constexpr std::chrono::seconds kPatience{10};

constinit std::atomic<void (*)()> giving_up;

}  // namespace

void SetGivingUpOnThreads(void (*give_up)()) { giving_up = give_up; }

void GiveUpOnThreadsIfDue(std::chrono::steady_clock::time_point since) {
  if (const auto give_up = giving_up.load(); give_up && std::chrono::steady_clock::now() - since > kPatience) give_up();
}

}  // namespace tine
