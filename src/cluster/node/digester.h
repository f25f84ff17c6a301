#pragma once

#include "cluster/node/leads.h"
#include "cluster/node/user_service.h"

namespace tine {

// Makes the digest of a run that this node leads or holds, by running a client inside the node. That client never
// reads etcd. Thread-safe.
class Digester {
 public:
  // Gives the encoded reply to an encoded UserRequest.
  using Door = std::function<Bytes(ByteView request)>;
  // It may block, and is called from several threads.
  using Make = std::function<Result<Bytes>(RunId run, const Door& door)>;

  Digester(const Catalog& catalog, const Leads& leads, UserService& users)
      : catalog_(catalog), leads_(leads), users_(users) {}

  // Call it before any request comes. Without it, no run has a digest.
  void set_make(Make make) { make_ = std::move(make); }
  void Serve(const DigestRun& request, Respond<DigestRun> respond);

 private:
  Result<RunEntry> FindOwn(const DigestRun& request) const;
  Result<RunEntry> FindSettled(RunId run) const;
  bool IsItsTurnToList();
  Bytes Answer(const DigestRun& digest, ByteView request);

  const Catalog& catalog_;
  const Leads& leads_;
  UserService& users_;
  Make make_;
  std::atomic<Deadline> lists_from_ = Deadline::max();
  WorkerPool workers_{/*max_threads=*/16, /*max_queued=*/4096};  // Most wait for a run's progress to be saved.
};

}  // namespace tine
