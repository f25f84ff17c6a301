#include "compute/engine/salvage_reader.h"

#include "compute/engine/driver.h"

namespace tine::engine {
namespace {

constexpr schedule::Duration kPatience = std::chrono::seconds(15);

std::unexpected<Error> Lost() { return Fail(ErrorKind::kUnavailable, "they were lost with the node that ran it"); }

}  // namespace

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
