#pragma once

#include "compute/engine/site.h"
#include "compute/schedule/messages.h"

namespace tine::engine {

class Driver;

// Reads one run's blobs on behalf of one thread, from the cache or else from wherever the scheduler finds them.
class SiteReader : public BlobSource {
 public:
  SiteReader(Driver& driver, std::shared_ptr<Site> site, std::stop_token stop)
      : driver_(driver), site_(std::move(site)), stop_(std::move(stop)) {}

  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;
  // See TaskHost::GetIfKept.
  Result<Blob> GetIfKept(const Ref& ref);

 protected:
  // Tells the scheduler that the blob is needed, as the wait begins and then every second. An error ends the wait.
  virtual Result<> Ask(const Ref& ref);
  // Whether to call OnSlow as soon as a wait begins.
  virtual bool IsImpatient() const { return false; }
  // Called a moment into a wait, and then every second. An error ends the wait.
  virtual Result<> OnSlow(schedule::Duration waited) = 0;
  // A wait that was slow is over.
  virtual void OnSlowEnded() {}

 private:
  Result<> Fetch(const Ref& ref, Mailbox<Result<>>& arrival);

  Driver& driver_;
  std::shared_ptr<Site> site_;
  std::stop_token stop_;
};

}  // namespace tine::engine
