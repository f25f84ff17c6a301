#include "compute/engine/salvage_reader.h"

#include "compute/engine/driver.h"

namespace tine::engine {
namespace {

constexpr schedule::Duration kPatience = std::chrono::seconds(15);

std::unexpected<Error> Lost() { return Fail(ErrorKind::kUnavailable, "they were lost with the node that ran it"); }

}  // namespace

SalvageReader::SalvageReader(Driver& driver, const std::shared_ptr<Site>& site, std::stop_token stop)
    : SiteReader(driver, site, std::move(stop)),
      driver_(driver),
      run_(site->run),
      saved_(driver.Tell([&](schedule::Scheduler& /*scheduler*/) { return site->saved.lock(); })) {}

Result<Blob> SalvageReader::Get(const Ref& ref) {
  Result<Blob> blob = SiteReader::Get(ref);
  if (blob || !saved_ || !saved_->MayHave(ref)) return blob;
  return saved_->Get(ref);
}

Result<> SalvageReader::Ask(const Ref& ref) {
  const bool is_well = driver_.Tell([&](schedule::Scheduler& scheduler) {
    holder_ = scheduler.HolderOf(run_, ref.origin.AncestorAt(1));
    return given_up_.empty() || (holder_ && scheduler.HealthyCrew(run_).contains(*holder_));
  });
  if (!is_well || given_up_.contains(holder_)) return Lost();
  return SiteReader::Ask(ref);
}

Result<> SalvageReader::OnSlow(schedule::Duration waited) {
  if (waited < kPatience) return {};
  given_up_.insert(holder_);
  return Lost();
}

}  // namespace tine::engine
