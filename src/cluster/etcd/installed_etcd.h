#pragma once

#include <string>

#include "base/error.h"

namespace tine::etcd {

inline constexpr const char* kIfOtherVersion =
    "put etcd 3.4 or 3.5 first on the PATH, or use a site's etcd with --etcd";

// kBadInput if that program says that it is of a version which a node cannot run as its member. 3.6 has no
// `etcdctl snapshot restore`, which would show only when the cluster had to be recovered, and 3.7 lacks two flags.
// One that does not say passes: what is wrong with it shows when it is started.
Result<> CheckVersion(const std::string& program);

}  // namespace tine::etcd
