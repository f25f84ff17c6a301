#pragma once

#include <functional>
#include <stop_token>

#include "cluster/node/catalog.h"
#include "cluster/node/wait_for_room.h"

namespace tine {

// A lead's part in a run with --verify. See catalog/verification.h. Its calls block, and give kCancelled once they have
// handed the run over.
class Verifier {
 public:
  struct Hooks {
    // Changes the open entry, if it is still this lead's. Returns what etcd then has.
    std::function<Result<StoredEntry>(const std::function<void(RunEntry&)>&)> write;
    WaitForRoom::SayWait say_wait;
  };

  Verifier(const Catalog& catalog, Hooks hooks, std::stop_token stop)
      : catalog_(catalog), hooks_(std::move(hooks)), stop_(std::move(stop)) {}

  // Before anything is computed. Returns the entry to compute by, if this node is among those of the present pass.
  Result<RunEntry> Begin(RunEntry entry);
  // Before an answer is proposed. It succeeds only for a second answer that is the same as the first; for another it
  // gives kAbort. `end_pass` frees what a first pass has left on its nodes.
  Result<> Check(const RunEntry& entry, const RunRecord& record, BlobSource& steps,
                 const std::function<void()>& end_pass);

 private:
  Result<RunEntry> DivideNodes(const RunEntry& entry);
  std::unexpected<Error> HandOver(const RunEntry& entry);
  Result<StoredEntry> Write(const std::function<void(RunEntry&)>& change);
  Result<> Pause();

  const Catalog& catalog_;
  const Hooks hooks_;
  const std::stop_token stop_;
};

}  // namespace tine
