#include "engine/cores.h"

#include <sched.h>

#include <utility>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestVacancy = 20ms;        // After that, the kernel has probably given the core to somebody else.
constexpr auto kLeastTimeBetweenMoves = 2ms;  // Tiny tasks change threads too often for a move to pay.

thread_local CoreSeat* seat = nullptr;

void MoveTo(int core) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || !CPU_ISSET(core, &allowed)) return;
  cpu_set_t only{};
  CPU_SET(core, &only);
  if (sched_setaffinity(0, sizeof only, &only) == 0) sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

std::optional<Cores::Vacancy> Cores::Take(int present_core, Time now) {
  const std::lock_guard lock(mutex_);
  if (vacant_.empty()) return std::nullopt;
  Vacancy vacancy = vacant_.back();
  vacant_.pop_back();
  if (vacancy.core == present_core || now - vacancy.since > kLongestVacancy || now - moved_ < kLeastTimeBetweenMoves) {
    vacancy.core.reset();
  }
  if (vacancy.core) moved_ = now;
  return vacancy;
}

void Cores::Leave(int core, Time now) {
  const std::lock_guard lock(mutex_);
  vacant_.push_back({core, now});
}

CoreSeat::CoreSeat(Cores& cores) : cores_(cores) { seat = this; }

CoreSeat::~CoreSeat() {
  Leave();
  seat = nullptr;
}

void CoreSeat::Take() {
  if (seat == nullptr || seat->taken_) return;
  const auto vacancy = seat->cores_.Take(sched_getcpu(), std::chrono::steady_clock::now());
  seat->taken_ = vacancy.has_value();
  if (vacancy && vacancy->core) MoveTo(*vacancy->core);
}

void CoreSeat::Leave() {
  if (seat == nullptr || !std::exchange(seat->taken_, false)) return;
  seat->cores_.Leave(sched_getcpu(), std::chrono::steady_clock::now());
}

}  // namespace tine::engine
