// Who may read a run. This is the only rule; journal/private-runs.md lists where it is applied.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "cluster/config/config.h"
#include "net/user.h"
#include "runs/run/manifest.h"
#include "runs/run/run_spec.h"

namespace tine {

inline bool IsAdministrator(const User& user) { return user.name == kAdministrator; }

// kBadInput unless a cluster of that level can have private runs, revocations and quotas.
inline Result<> CheckHasOwners(Level level) {
  if (level >= kLevelOfPrivateRuns) return {};
  return Fail(ErrorKind::kBadInput, "that needs level {}; upgrade every node, and run `tine cluster finish-upgrade`",
              std::to_underlying(kLevelOfPrivateRuns));
}

struct Ownership {
  std::string user;
  std::optional<Groups> groups;  // See RunSpec::groups.
  TINE_FIELDS(user, groups)
  auto operator<=>(const Ownership&) const = default;

  static Ownership Of(const RunSpec& spec) { return {spec.user, spec.groups}; }
  static Ownership Of(const RunSummary& run) { return {run.user, run.groups}; }
  void ApplyTo(RunSpec& spec) const {
    spec.user = user;
    spec.groups = groups;
  }

  bool Admits(const User& reader) const {
    if (user.empty() && !groups) return true;  // An entry that has no job, such as one that only reserves an id.
    return reader.name == user || IsAdministrator(reader) ||
           (groups && std::ranges::find_first_of(*groups, reader.groups) != groups->end());
  }
};

inline bool MayRead(const User& reader, const RunSpec& spec) { return Ownership::Of(spec).Admits(reader); }

}  // namespace tine
