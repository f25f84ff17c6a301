#pragma once

#include <set>

#include "compute/engine/site_reader.h"

namespace tine::engine {

// Reads what the root's children left, once the run has been aborted. A blob whose node is lost comes only if its task
// is run again, which may take hours. So each node is waited for in vain only once, and all the dead ones together.
class SalvageReader final : public SiteReader {
 public:
  SalvageReader(Driver& driver, const std::shared_ptr<Site>& site, std::stop_token stop);

  Result<Blob> Get(const Ref& ref) override;

 private:
  Result<> Ask(const Ref& ref) override;
  Result<> OnSlow(schedule::Duration waited) override;

  Driver& driver_;
  RunId run_;
  const std::shared_ptr<SavedTasks> saved_;  // May be null.
  std::optional<NodeId> holder_;             // Of the blob that is being fetched.
  std::set<std::optional<NodeId>> given_up_;
};

}  // namespace tine::engine
