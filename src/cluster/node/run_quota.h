#pragma once

#include <atomic>

#include "cluster/node/catalog.h"

namespace tine {

// On a run's lead: whether the run may go on storing. Its user's other open runs count with what they last saved.
// Thread-safe, and may block.
class RunQuota {
 public:
  // So that one job's waveforms do not cost its user the jobs that store next to nothing.
  static constexpr std::uint64_t kAlwaysAllowedBytes = 16 << 20;

  explicit RunQuota(const Catalog& catalog) : catalog_(catalog) {}

  // kAbort if the user's runs take more than their quota, once this one's outputs take `bytes`.
  Result<> Check(const RunEntry& entry, std::uint64_t bytes);
  // For its answer.
  Result<> Check(const RunEntry& entry, const RunRecord& record);

 private:
  bool Applies(const RunEntry& entry) const;

  const Catalog& catalog_;
  std::atomic<std::uint64_t> allowed_bytes_ = kAlwaysAllowedBytes;
};

}  // namespace tine
