#include "cluster/catalog/proofs.h"

namespace tine {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMostKnownFiles = 1 << 14;
constexpr std::uint64_t kBytesPerRecentMillisecond = (32 << 20) / 1000;

}  // namespace

Result<bool> Proofs::Prove(const FileRef& file, const Freshness& freshness) {
  if (file.size < kLeastRememberedBytes) return TRY(Read(file)) != nullptr;
  const std::chrono::milliseconds recently(std::min<std::uint64_t>(file.size / kBytesPerRecentMillisecond, INT32_MAX));
  const Time ended_since = freshness.is_recent ? Clock::now() - recently : Time::min();
  std::shared_ptr<const Vault::Reading> earlier;
  while ((earlier = AwaitReadingOrTurn(file, freshness.begun_since, ended_since, earlier.get()))) {
    if (vault_.IsUntouched(*earlier)) return true;
  }

  const Time began = Clock::now();
  const Result<std::shared_ptr<const Vault::Reading>> reading = Read(file);
  const MutexLock lock(mutex_);
  known_[{file.root, file.size}] = {reading.value_or(nullptr), began, Clock::now()};
  reading_ended_.notify_all();
  return TRY(reading) != nullptr;
}

std::shared_ptr<const Vault::Reading> Proofs::AwaitReadingOrTurn(const FileRef& file, Time begun_since,
                                                                 Time ended_since, const Vault::Reading* outdated) {
  const MutexLock lock(mutex_);
  if (known_.size() >= kMostKnownFiles)
    std::erase_if(known_, [](const auto& one) { return !one.second.is_being_read; });
  for (;; reading_ended_.wait(mutex_)) {
    Known& known = known_[{file.root, file.size}];
    if (known.reading.get() == outdated) known.reading.reset();
    if (known.reading && known.began >= begun_since && known.ended >= ended_since) return known.reading;
    if (!std::exchange(known.is_being_read, true)) return nullptr;
  }
}

Result<std::shared_ptr<const Vault::Reading>> Proofs::Read(const FileRef& file) {
  // Those who waited for a reading that found damage need not each find it again.
  if (file.size >= kLeastRememberedBytes && !TRY(vault_.HasFile(file))) return nullptr;
  bytes_read_ += file.size;
  return vault_.ReadBack(file, stop_.get_token());
}

void Proofs::Prepare(const FileRef& file, const Freshness& freshness) {
  // If this fails, so does the Prove that follows; and damage is reported by the vault.
  if (file.size >= kLeastRememberedBytes) background_.Post([=, this] { std::ignore = Prove(file, freshness); });
}

}  // namespace tine
