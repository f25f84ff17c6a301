#include "base/memory/budget.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <optional>
#include <ranges>

#include "base/memory/stake.h"
#include "base/threads.h"
#include "base/wakeup.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMib = 1 << 20;
constexpr std::uint64_t kLeastBytes = 64 * kMib;
constexpr std::uint64_t kBytesWithNoSlots = 40 * kMib;
constexpr std::uint64_t kBytesPerSlot = 6 * kMib;

// Less than this is never refused, but only noticed afterwards.
constexpr std::uint64_t kLeastRefusedBytes = 256 << 10;
// The heap cannot grow by a sixty-fourth of the budget between two looks.
constexpr std::int64_t kFastestGrowthBytesPerMs = 2 * kMib;

// A task that holds a loan may itself be waiting, even for the relief.
constexpr auto kLongestRecall = 500ms;
// Likewise, the thread that waits may hold a blob of the run that has ended.
constexpr auto kLongestLeaving = 5s;
// An offer is taken up within milliseconds. But a sandbox that is stuck in the kernel cannot even die.
constexpr auto kLongestShedding = 30s;

constinit std::atomic<std::int64_t> peak_bytes;
constinit std::atomic<bool> has_run_ended;
constinit std::atomic<RunId> last_excused_run;
constinit std::atomic<RunId> last_large_asker;
constinit std::atomic<std::uint64_t> buffer_bytes = UINT64_MAX;

// Left to itself, glibc has eight heaps for each processor, and each keeps up to 64 MiB that has been freed.
void FitHeapTo(std::uint64_t limit_bytes) {
  mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<std::uint64_t>(limit_bytes / (32 * kMib), 2, 256)));
  const auto spare_bytes = static_cast<int>(std::clamp(limit_bytes / 256, kMib / 2, 16 * kMib));
  mallopt(M_MMAP_THRESHOLD, spare_bytes);
  mallopt(M_TRIM_THRESHOLD, spare_bytes);
}

// Whoever holds over four fifths is alone to blame.
bool SharesBlame(std::int64_t others_bytes, std::int64_t own_bytes) { return others_bytes > own_bytes / 4; }

// Resident, and neither shared nor from a file.
std::optional<std::int64_t> ReadPrivateBytes(const Fd& statm) {
  std::array<char, 128> text{};
  long resident_pages = 0;
  long shared_pages = 0;
  if (pread(statm.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*d %ld %ld", &resident_pages, &shared_pages) != 2) {
    return std::nullopt;
  }
  return (resident_pages - shared_pages) * getpagesize();
}

}  // namespace

std::uint64_t LeastMemoryBytes(unsigned slots) {
  return std::max(kLeastBytes, kBytesWithNoSlots + slots * kBytesPerSlot);
}

unsigned MostSlotsWithin(std::uint64_t memory_bytes) {
  return (std::clamp(memory_bytes, kLeastBytes, kMib * kMib) - kBytesWithNoSlots) / kBytesPerSlot;
}

std::uint64_t PeakMemoryBytes() { return peak_bytes; }

std::uint64_t BufferBytes(std::uint64_t most_bytes) { return std::min(most_bytes, buffer_bytes.load()); }

MemoryBudget::MemoryBudget(std::uint64_t limit_bytes)
    : limit_bytes_(static_cast<std::int64_t>(std::min<std::uint64_t>(limit_bytes, INT64_MAX / 2))),
      statm_(Fd::Open("/proc/self/statm", O_RDONLY).value_or(Fd())) {
  FitHeapTo(limit_bytes);
  buffer_bytes = std::max(limit_bytes, kLeastBytes) / 256;
  Measure();
}

MemoryBudget::Loan::Loan(MemoryBudget& budget, std::function<void()> recall)
    : budget_(budget), recall_(std::move(recall)) {
  const std::lock_guard lock(budget_.loans_mutex_);
  budget_.loans_.insert(this);
}

MemoryBudget::Loan::~Loan() {
  const std::lock_guard lock(budget_.loans_mutex_);
  budget_.loans_.erase(this);
}

bool MemoryBudget::RecallLoans() {
  const std::lock_guard lock(loans_mutex_);
  for (const Loan* loan : loans_) loan->recall_();
  return !loans_.empty();
}

MemoryBudget::Pressure MemoryBudget::pressure() const {
  if (FirmBytes() > Sixteenths(55) / 4) return Pressure::kTight;
  // Frames beyond the windows' shares give way by themselves, so they need hold nothing else back.
  const std::int64_t firm = FirmBytes() - lent_bytes_ - std::max<std::int64_t>(pinned_bytes_ - Sixteenths(2), 0);
  if (firm <= Sixteenths(8)) return Pressure::kNone;
  if (firm <= Sixteenths(10)) return Pressure::kCrowded;
  return firm <= Sixteenths(12) ? Pressure::kFull : Pressure::kTight;
}

std::int64_t MemoryBudget::Excess(std::uint64_t wanted_bytes) {
  // Memory that has been freed may still be in the heap, and must not be given to something else on trust.
  // That is so even if as much has been allocated, since the new blobs need not lie where the old ones did.
  if (std::abs(ledger::HeapBytes() - measured_heap_bytes_) + dropped_bytes_ > Sixteenths(1) / 8) {
    if (const std::unique_lock lock(relief_mutex_, std::try_to_lock); lock) Measure();
  }
  return EstimateExcess(wanted_bytes);
}

std::int64_t MemoryBudget::EstimateExcess(std::uint64_t wanted_bytes) const {
  const auto wanted = static_cast<std::int64_t>(std::min<std::uint64_t>(wanted_bytes, limit_bytes_));
  return UsedBytes() + ledger::LargestAllocationBytes() + wanted - Sixteenths(15);
}

void MemoryBudget::AddFrames(std::int64_t size_bytes) {
  frame_bytes_ += size_bytes;
  NotePeak();
}

void MemoryBudget::AddSmallBlobs(std::int64_t size_bytes) {
  small_blob_bytes_ += size_bytes;
  if (size_bytes < 0) dropped_bytes_ -= size_bytes;
}

bool MemoryBudget::KeepWarm(std::uint64_t size_bytes) {
  if (std::cmp_greater(warm_bytes_ + size_bytes, Sixteenths(1) / 2)) return false;
  warm_bytes_ += size_bytes;
  return true;
}

void MemoryBudget::BeginLeaving() {
  last_leaving_ = Clock::now();
  ++leaving_;
}

bool MemoryBudget::AwaitLeaving() const {
  if (leaving_ == 0 || Clock::now() > last_leaving_.load() + kLongestLeaving) return false;
  std::this_thread::sleep_for(1ms);
  return true;
}

Result<> MemoryBudget::MakeRoom(Account& account, std::uint64_t size_bytes) {
  if (std::cmp_greater_equal(size_bytes, Sixteenths(1) / 2) && std::cmp_less_equal(size_bytes, account.bytes())) {
    last_large_asker = account.run();
  }
  if (size_bytes < kLeastRefusedBytes) size_bytes = 0;
  if (IsNearLimit(size_bytes)) {
    Relieve(&account, size_bytes);
    TRY(account.Check());
    if (size_bytes > 0 && IsNearLimit(size_bytes)) return std::unexpected(account.Shortage());
  }
  if (Excess(size_bytes) > 0) evict_(size_bytes);
  return account.Check();
}

void MemoryBudget::Open(Account& account) {
  const std::lock_guard lock(accounts_mutex_);
  if (last_tag_ == 0) watcher_ = StartThread(std::bind_front(&MemoryBudget::Watch, this));
  // In turn, so that a tag's last user is long gone. With all of them taken, a run is nobody.
  for (std::size_t tries = 1; tries < ledger::kTagCount && account.tag_ == ledger::Tag::kNobody; ++tries) {
    last_tag_ = last_tag_ % (ledger::kTagCount - 1) + 1;
    const auto tag = static_cast<ledger::Tag>(last_tag_);
    if (accounts_.try_emplace(tag, &account).second) account.tag_ = tag;
  }
  account.bytes_at_start_ = ledger::BytesOf(account.tag_);
}

void MemoryBudget::Close(Account& account) {
  has_run_ended = true;
  const std::lock_guard lock(accounts_mutex_);
  accounts_.erase(account.tag_);
}

void MemoryBudget::Open(Stake& stake) {
  const std::lock_guard lock(stakes_mutex_);
  stake.outer_ != nullptr ? void(stake.outer_->inner_ = &stake) : stakes_.push_back(&stake);
}

void MemoryBudget::Close(Stake& stake) {
  const std::lock_guard lock(stakes_mutex_);
  stake.outer_ != nullptr ? void(stake.outer_->inner_ = nullptr) : void(std::erase(stakes_, &stake));
}

bool MemoryBudget::IsCrowdedOut(const Account& account) {
  const std::lock_guard lock(accounts_mutex_);
  return IsCrowdedOutLocked(account, account.bytes());
}

bool MemoryBudget::IsCrowdedOutLocked(const Account& account, std::int64_t own_bytes) const {
  std::int64_t others_bytes = 0;
  for (const auto& [tag, other] : accounts_) others_bytes += other != &account ? other->bytes() : 0;
  return others_bytes > Sixteenths(1) / 2 && SharesBlame(others_bytes, own_bytes);
}

std::int64_t MemoryBudget::UsedBytes() const {
  return ledger::HeapBytes() + uncounted_bytes_ + ledger::ChargedBytes() + frame_bytes_;
}

void MemoryBudget::NotePeak() const {
  const std::int64_t resident_bytes = private_bytes_ + ledger::ChargedBytes() + frame_bytes_;
  for (std::int64_t peak = peak_bytes;
       resident_bytes > peak && !peak_bytes.compare_exchange_weak(peak, resident_bytes);) {
  }
}

std::int64_t MemoryBudget::FirmBytes() const {
  return ledger::HeapBytes() + uncounted_bytes_ + ledger::ChargedBytes() - small_blob_bytes_ + pinned_bytes_ +
         ledger::LargestAllocationBytes();
}

bool MemoryBudget::IsNearLimit(std::uint64_t wanted_bytes) const {
  return std::cmp_less(Sixteenths(14) - FirmBytes(), wanted_bytes);
}

void MemoryBudget::Watch(const std::stop_token& stop) {
  const auto rest = std::clamp(1ms * (limit_bytes_ / 64 / kFastestGrowthBytesPerMs), 1ms, 20ms);
  while (!stop.stop_requested()) {
    {
      const std::lock_guard lock(relief_mutex_);
      Measure();
    }
    if (pressure() == Pressure::kTight) RecallLoans();
    if (IsNearLimit(0)) Relieve(nullptr, 0);
    if (Excess(0) > 0) evict_(0);
    if (Sleep(rest, stop)) ledger::AwaitGrowth(stop);
  }
}

void MemoryBudget::Measure() {
  const auto read = [&] {
    // Nothing is counted under a sanitizer, whose own memory is many times any budget.
    const std::int64_t heap_bytes = measured_heap_bytes_ = ledger::HeapBytes();
    if (heap_bytes > 0) private_bytes_ = ReadPrivateBytes(statm_).value_or(heap_bytes);
    // What is allocated counts even if it is not resident yet, since nobody will say when it is.
    uncounted_bytes_ = std::max<std::int64_t>(private_bytes_ - heap_bytes, 0);
  };
  dropped_bytes_ = 0;
  read();
  NotePeak();
  least_uncounted_bytes_ = std::min(least_uncounted_bytes_, uncounted_bytes_.load());
  const bool room_matters = EstimateExcess(Sixteenths(1)) > 0 || pressure() != Pressure::kNone;
  if (!room_matters || uncounted_bytes_ < least_uncounted_bytes_ + Sixteenths(1) / 2) return;
  malloc_trim(0);
  read();
  least_uncounted_bytes_ = uncounted_bytes_;
}

void MemoryBudget::Relieve(Account* asker, std::uint64_t wanted_bytes) {
  const std::lock_guard lock(relief_mutex_);
  if (wanted_bytes == 0 && Clock::now() < next_relief_) return;
  if (release_idle_) release_idle_();
  Measure();
  const Clock::time_point deadline = Clock::now() + kLongestRecall;
  while (IsNearLimit(wanted_bytes) && RecallLoans() && Clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
    if (release_idle_) release_idle_();
  }
  if (IsNearLimit(wanted_bytes)) Shed(wanted_bytes);
  if (IsNearLimit(wanted_bytes)) SpareLargest(asker, wanted_bytes);
  if (IsNearLimit(wanted_bytes) && !StopLargestStake(asker, wanted_bytes)) StopLargest(asker, wanted_bytes);
  next_relief_ = Clock::now() + 1ms;
}

void MemoryBudget::Shed(std::uint64_t wanted_bytes) {
  if (shed_) shed_();
  const Clock::time_point deadline = Clock::now() + kLongestShedding;
  while (offers_ > 0 && IsNearLimit(wanted_bytes) && Clock::now() < deadline) {
    wants_offers_ = true;
    std::this_thread::sleep_for(1ms);
  }
  wants_offers_ = false;
}

// If that run has been stopped already, its memory is on its way back. If it is small, all are, and they can wait.
std::pair<Account*, std::int64_t> MemoryBudget::FindLargest(const Account* asker, std::uint64_t wanted_bytes) const {
  const auto wanted = static_cast<std::int64_t>(std::min<std::uint64_t>(wanted_bytes, limit_bytes_));
  const auto weight = [&](const auto& entry) { return entry.second->bytes() + (entry.second == asker ? wanted : 0); };
  const auto largest = std::ranges::max_element(accounts_, {}, weight);
  if (largest == accounts_.end() || largest->second->stopped_ || weight(*largest) <= Sixteenths(2)) return {};
  return {largest->second, weight(*largest)};
}

void MemoryBudget::SpareLargest(const Account* asker, std::uint64_t wanted_bytes) {
  std::unique_lock lock(accounts_mutex_);
  const auto [account, bytes] = FindLargest(asker, wanted_bytes);
  if (account == nullptr || !spare_) return;
  const RunId run = account->run();
  lock.unlock();
  spare_(run, /*is_modest=*/bytes <= Sixteenths(4));
}

bool MemoryBudget::StopLargestStake(const Account* asker, std::uint64_t wanted_bytes) {
  using enum Stake::State;
  const std::lock_guard stakes_lock(stakes_mutex_);
  std::unique_lock lock(accounts_mutex_);
  const auto [account, bytes] = FindLargest(asker, wanted_bytes);
  std::vector<std::pair<std::int64_t, Stake*>> going;  // With their sizes, from the oldest.
  std::int64_t staked_bytes = 0;
  for (Stake* stake : stakes_) {
    if (stake->state_ != kGoing && Clock::now() < stake->stopped_at_ + kLongestLeaving) return true;
    if (&stake->account_ != account) continue;
    staked_bytes += stake->bytes();
    if (stake->state_ == kGoing) going.emplace_back(stake->bytes(), stake);
  }
  // Each also has a sandbox, which is in no stake. So large ones first take turns, which blames nobody.
  const bool are_most = staked_bytes > bytes / 2;
  if (!are_most && (going.size() < 2 || staked_bytes <= Sixteenths(1))) return false;
  if (going.empty()) return true;  // Their memory is on its way back.
  // The oldest is spared while the others hold enough to matter, so that one always gets to its end.
  const bool spares_oldest = going.size() > 1 && (!are_most || staked_bytes - going.front().first > Sixteenths(1) / 2);
  const auto [largest_bytes, largest] = std::ranges::max(going | std::views::drop(spares_oldest ? 1 : 0));
  if (IsCrowdedOutLocked(*account, bytes)) {
    largest->state_ = kCrowdedByOtherRuns;
  } else {
    const bool is_to_blame = are_most && !SharesBlame(staked_bytes - largest_bytes, largest_bytes);
    largest->state_ = is_to_blame ? kTooLarge : kCrowdedByOwnRun;
  }
  largest->stopped_at_ = Clock::now();
  lock.unlock();
  largest->stop_();
  for (Stake* inner = largest->inner_; inner != nullptr; inner = inner->inner_) {
    inner->state_ = kCrowdedByOwnRun;
    inner->stop_();
  }
  return true;
}

void MemoryBudget::StopLargest(Account* asker, std::uint64_t wanted_bytes) {
  const std::lock_guard lock(accounts_mutex_);
  const auto [largest, bytes] = FindLargest(asker, wanted_bytes);
  if (largest == nullptr) return;
  // Other runs leave holes in the heap, which no account has. They may be this run's own, so they excuse it only once.
  // And not one that grows in large steps, as in a long read: its next lead would have to take over all its log.
  const bool has_holes = (has_run_ended || accounts_.size() > 1) && uncounted_bytes_ > Sixteenths(2);
  largest->crowded_out_ =
      IsCrowdedOutLocked(*largest, bytes) ||
      (has_holes && last_large_asker != largest->run() && last_excused_run.exchange(largest->run()) != largest->run());
  largest->stopped_ = true;
}

}  // namespace tine
