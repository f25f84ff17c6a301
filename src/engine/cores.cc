#include "engine/cores.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestVacancy = 20ms;        // After that, the kernel has probably given the core to somebody else.
constexpr auto kLeastTimeBetweenMoves = 2ms;  // Tiny tasks change threads too often for a move to pay.

thread_local CoreSeat* seat = nullptr;

// Returns the cores that the thread was allowed before.
std::optional<cpu_set_t> Pin(pid_t thread, int core) {
  cpu_set_t allowed;
  if (sched_getaffinity(thread, sizeof allowed, &allowed) != 0 || !CPU_ISSET(core, &allowed)) return std::nullopt;
  cpu_set_t only{};
  CPU_SET(core, &only);
  return sched_setaffinity(thread, sizeof only, &only) == 0 ? std::optional(allowed) : std::nullopt;
}

void Unpin(const std::optional<cpu_set_t>& allowed) {
  if (allowed) sched_setaffinity(0, sizeof *allowed, &*allowed);
}

}  // namespace

std::optional<Cores::Vacancy> Cores::Take(int present_core, Time now) {
  const std::lock_guard lock(mutex_);
  std::optional<Vacancy> vacancy = Remove(present_core, now);
  if (!vacancy) return std::nullopt;
  if (vacancy->core == present_core || now - moved_ < kLeastTimeBetweenMoves) vacancy->core.reset();
  if (vacancy->core) moved_ = now;
  return vacancy;
}

std::optional<Cores::Vacancy> Cores::TakeForSleeper(int preferred_core, Time now) {
  const std::lock_guard lock(mutex_);
  return Remove(preferred_core, now);
}

std::optional<Cores::Vacancy> Cores::Remove(int preferred_core, Time now) {
  if (vacant_.empty()) return std::nullopt;
  auto chosen = std::ranges::find(vacant_, preferred_core, &Vacancy::core);
  if (chosen == vacant_.end()) --chosen;
  Vacancy vacancy = *chosen;
  vacant_.erase(chosen);
  if (now - vacancy.since > kLongestVacancy) vacancy.core.reset();
  return vacancy;
}

void Cores::Leave(int core, Time now) {
  const std::lock_guard lock(mutex_);
  // Two slots have met on this core. The kernel is left to find the other a better one.
  for (Vacancy& other : vacant_) {
    if (other.core == core) other.core.reset();
  }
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
  if (vacancy && vacancy->core) Unpin(Pin(0, *vacancy->core));
}

void CoreSeat::Leave() {
  if (seat == nullptr || !std::exchange(seat->taken_, false)) return;
  seat->cores_.Leave(sched_getcpu(), std::chrono::steady_clock::now());
}

bool Sleeper::Sleep(const std::stop_token& stop, std::optional<std::chrono::seconds> limit) {
  static thread_local const pid_t kThisThread = gettid();
  std::unique_lock lock(mutex_);
  if (!woken_) {
    CoreSeat::Leave();
    asleep_ = seat;
    thread_ = kThisThread;
    const auto is_woken = [&] { return woken_; };
    limit ? changed_.wait_for(lock, stop, *limit, is_woken) : changed_.wait(lock, stop, is_woken);
    asleep_ = nullptr;
    Unpin(std::exchange(allowed_, std::nullopt));
  }
  return std::exchange(woken_, false);
}

void Sleeper::Wake() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(woken_, true) && asleep_ != nullptr) {
    const auto vacancy = asleep_->cores_.TakeForSleeper(sched_getcpu(), std::chrono::steady_clock::now());
    asleep_->taken_ = vacancy.has_value();
    if (vacancy && vacancy->core) allowed_ = Pin(thread_, *vacancy->core);
  }
  lock.unlock();
  changed_.notify_one();
}

}  // namespace tine::engine
