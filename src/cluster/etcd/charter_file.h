// A member's charter on its disk.
#pragma once

#include "cluster/etcd/charter.h"
#include "cluster/etcd/server_process.h"

namespace tine::etcd {

Charter NewEmptyCharter(const MemberOptions& options);
// An empty one, unless the file is sound and tells of a log that may be used.
Result<Charter> LoadCharter(const MemberOptions& options, bool has_log);
// It outlasts a power cut.
Result<> SaveCharter(const MemberOptions& options, const Charter& charter);

}  // namespace tine::etcd
