#include "compute/engine/cores.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestVacancy = 20ms;        // After that, the kernel has probably given the core to somebody else.
constexpr auto kLeastTimeBetweenMoves = 2ms;  // Tiny tasks change threads too often for a move to pay.

thread_local CoreSeat* seat = nullptr;

}  // namespace

Cores::Cores(unsigned slots, const std::vector<int>& cores)
    : slots_(slots), has_every_core_(slots == cores.size()), vacant_(slots) {
  for (std::size_t slot = 0; has_every_core_ && slot < slots; ++slot) vacant_[slot].core = cores[slot];
}

std::optional<Cores::Vacancy> Cores::Take(int present_core, Time now) {
  const std::lock_guard lock(mutex_);
  if (vacant_.empty()) return std::nullopt;
  const auto chosen = Choose(present_core, now);
  Vacancy vacancy = *chosen;
  vacant_.erase(chosen);
  if (vacancy.core == present_core || now - moved_ < kLeastTimeBetweenMoves) vacancy.is_worth_a_move = false;
  if (vacancy.is_worth_a_move) moved_ = now;
  return vacancy;
}

std::optional<Cores::Vacancy> Cores::TakeForSleeper(int preferred_core, Time now) {
  const std::lock_guard lock(mutex_);
  if (vacant_.empty()) return std::nullopt;
  const auto chosen = Choose(preferred_core, now);
  const Vacancy vacancy = *chosen;
  if (!vacancy.is_worth_a_move) return std::nullopt;
  vacant_.erase(chosen);
  return vacancy;
}

std::vector<Cores::Vacancy>::iterator Cores::Choose(int preferred_core, Time now) {
  auto chosen = std::ranges::find(vacant_, preferred_core, &Vacancy::core);
  if (chosen == vacant_.end()) --chosen;
  // Once most cores are ours, the kernel's own choice would likely be one of those.
  const bool is_mostly_ours = has_every_core_ && 2 * vacant_.size() <= slots_;
  chosen->is_worth_a_move = chosen->core && (is_mostly_ours || now - chosen->since <= kLongestVacancy);
  return chosen;
}

void Cores::Leave(const Vacancy& taken, int present_core, Time now) {
  const std::lock_guard lock(mutex_);
  // Going by the present core, two slots that the kernel had once put together would stay so.
  vacant_.push_back({has_every_core_ ? taken.core : present_core, now});
}

CoreSeat::CoreSeat(Cores& cores) : cores_(cores) { seat = this; }

CoreSeat::~CoreSeat() {
  Leave();
  seat = nullptr;
}

void CoreSeat::Take() {
  if (seat == nullptr || seat->taken_) return;
  const auto vacancy = seat->taken_ = seat->cores_.Take(sched_getcpu(), std::chrono::steady_clock::now());
  if (vacancy && vacancy->is_worth_a_move) MoveToCore(0, *vacancy->core);
}

void CoreSeat::Leave() {
  if (seat == nullptr || !seat->taken_) return;
  seat->cores_.Leave(*std::exchange(seat->taken_, std::nullopt), sched_getcpu(), std::chrono::steady_clock::now());
}

bool Sleeper::Sleep(const std::stop_token& stop, std::optional<std::chrono::milliseconds> limit) {
  static thread_local const pid_t kThisThread = gettid();
  std::unique_lock lock(mutex_);
  if (!woken_) {
    CoreSeat::Leave();
    asleep_ = seat;
    thread_ = kThisThread;
    const auto is_woken = [&] { return woken_; };
    limit ? changed_.wait_for(lock, stop, *limit, is_woken) : changed_.wait(lock, stop, is_woken);
    asleep_ = nullptr;
    pin_.reset();
  }
  return std::exchange(woken_, false);
}

void Sleeper::Wake() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(woken_, true) && asleep_ != nullptr) {
    asleep_->taken_ = asleep_->cores_.TakeForSleeper(sched_getcpu(), std::chrono::steady_clock::now());
    if (asleep_->taken_) pin_.emplace(thread_, *asleep_->taken_->core);
  }
  lock.unlock();
  changed_.notify_one();
}

}  // namespace tine::engine
