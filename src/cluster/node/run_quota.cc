#include "cluster/node/run_quota.h"

#include "cluster/catalog/scratch_run.h"
#include "cluster/node/indexer.h"

namespace tine {

// A run of an earlier level was accepted with the promise that no quota would stop it.
bool RunQuota::Applies(const RunEntry& entry) const {
  return entry.level >= kLevelOfCommands && !IsScratchRun(entry) &&
         catalog_.applied.config().quota_bytes.contains(entry.spec.user);
}

Result<> RunQuota::Check(const RunEntry& entry, std::uint64_t bytes) {
  constexpr std::uint64_t kBytesBetweenChecks = 1 << 20;  // Each asks every shard.
  if (bytes <= allowed_bytes_ || !Applies(entry)) return {};
  const std::string& user = entry.spec.user;
  // While the runs are being indexed, it counts alone.
  const std::uint64_t indexed =
      catalog_.indexer.Search({RunQuery::Used{user}}).value_or(SearchShard::Reply()).usage[user].bytes();
  const std::uint64_t all = bytes + indexed - std::min(indexed, entry.progress ? entry.progress->bytes : 0);
  const ClusterConfig cluster = catalog_.applied.config();
  if (const auto quota = cluster.quota_bytes.find(user); quota != cluster.quota_bytes.end() && all > quota->second) {
    return Fail(ErrorKind::kAbort,
                "with its {} bytes of outputs, the runs of {} take {}, past the quota of {}; `tine rm` some, or ask "
                "the administrator for more",
                bytes, user, all, quota->second);
  }
  allowed_bytes_ = bytes + kBytesBetweenChecks;
  return {};
}

Result<> RunQuota::Check(const RunEntry& entry, const RunRecord& record) {
  if (!Applies(entry)) return {};
  std::uint64_t bytes = 0;
  for (const FileRef& file : Manifest{.record = record}.Files()) bytes += file.size;
  return Check(entry, bytes);
}

}  // namespace tine
