#include "compute/engine/site_reader.h"

#include "base/profile/stopwatch.h"
#include "compute/engine/driver.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using schedule::Duration;
using schedule::Scheduler;

constexpr Duration kPromptWait = 3ms;
constexpr Duration kReminder = 1s;

}  // namespace

Result<Blob> SiteReader::Get(const Ref& ref) {
  for (bool was_here = false;; was_here = site_->cache->Contains(ref.hash)) {
    if (auto blob = site_->cache->Find(ref.hash)) return *std::move(blob);
    // Fetching it would succeed at once, for ever.
    if (was_here && site_->cache->Contains(ref.hash) && !site_->cache->IsInMemory(ref.hash)) {
      return Fail(ErrorKind::kUnavailable, "the host has no memory to read a block back from disk");
    }
    TRY(Fetch(ref, *site_->blobs.Expect(ref.hash)));
  }
}

void SiteReader::Prefetch(std::span<const Ref> refs) {
  std::vector<Ref> missing;
  std::ranges::copy_if(refs, std::back_inserter(missing),
                       [&](const Ref& ref) { return !site_->cache->Contains(ref.hash); });
  if (!missing.empty()) driver_.Tell([&](Scheduler& scheduler) { scheduler.Prefetch(site_->run, missing); });
}

Result<Blob> SiteReader::GetIfKept(const Ref& ref) {
  if (!site_->cache->Contains(ref.hash)) {
    const PhaseScope phase(Phase::kData);
    const auto arrival = site_->blobs.Expect(ref.hash);
    driver_.Tell([&](Scheduler& scheduler) { scheduler.TryFetch(site_->run, ref); });
    if (!arrival->WaitFor(stop_, IsImpatient() ? 0ms : kPromptWait)) {
      if (OnSlow(kPromptWait)) arrival->WaitFor(stop_, kReminder);
      OnSlowEnded();
    }
  }
  if (auto blob = site_->cache->Find(ref.hash)) return *std::move(blob);
  return Fail(ErrorKind::kNotFound, "no node has a blob at hand");
}

Result<> SiteReader::Ask(const Ref& ref) {
  driver_.Tell([&](Scheduler& scheduler) { scheduler.Fetch(site_->run, ref); });
  return {};
}

Result<> SiteReader::Fetch(const Ref& ref, Mailbox<Result<>>& arrival) {
  const PhaseScope phase(Phase::kData);
  TRY(Ask(ref));
  std::optional<Result<>> outcome = arrival.WaitFor(stop_, IsImpatient() ? 0ms : kPromptWait);
  if (outcome) return *outcome;
  for (Duration waited = kPromptWait; !outcome; waited += kReminder) {
    if (stop_.stop_requested()) {
      outcome = Fail(ErrorKind::kCancelled, "the run has been stopped");
    } else if (Result<> patient = OnSlow(waited); !patient) {
      outcome = std::move(patient);
    } else if (Result<> asked = waited > kPromptWait ? Ask(ref) : Result<>(); !asked) {
      outcome = std::move(asked);
    } else {
      outcome = arrival.WaitFor(stop_, kReminder);
    }
  }
  OnSlowEnded();
  return *outcome;
}

}  // namespace tine::engine
