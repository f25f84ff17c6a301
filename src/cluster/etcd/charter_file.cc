#include "cluster/etcd/charter_file.h"

#include <random>

#include "base/codec.h"
#include "base/small_file.h"
#include "cluster/etcd/announcement.h"

namespace tine::etcd {
namespace {

using Phase = Charter::Phase;

constexpr const char* kCharterFile = "charter";

}  // namespace

Charter NewEmptyCharter(const MemberOptions& options) {
  std::random_device entropy;
  return Charter::Empty(options.members.size(), std::uniform_int_distribution<std::uint64_t>()(entropy));
}

Result<Charter> LoadCharter(const MemberOptions& options, bool has_log) {
  const Result<std::string> file = ReadSmallFile(options.folder / kCharterFile);
  if (!file && file.error().kind != ErrorKind::kNotFound) return std::unexpected(file.error());
  const Result<SealedCharter> sealed = Decode<SealedCharter>(AsBytes(file.value_or("")), "charter");
  // An empty member draws a new nonce at each start: this disk may be a copy from before it became a founder.
  if (!sealed || sealed->charter.phase == Phase::kEmpty) return NewEmptyCharter(options);
  // So does a founder that got no further. A lone one does not trust a log that it may not have finished making.
  if (sealed->charter.phase == Phase::kFounding && (!has_log || sealed->charter.founds_alone()))
    return NewEmptyCharter(options);
  Charter charter = sealed->charter;
  charter.stamps.resize(options.members.size());
  return charter;
}

Result<> SaveCharter(const MemberOptions& options, const Charter& charter) {
  return WriteSyncedFile(options.folder / kCharterFile, AsText(Encode(SealedCharter{.charter = charter})));
}

}  // namespace tine::etcd
