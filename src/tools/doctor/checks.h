// What `tine doctor` checks. Where it can, a check tries the thing itself rather than reading a version or a setting.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/config/config.h"

namespace tine::doctor {

struct Finding {
  enum class Verdict : std::uint8_t {
    kOk,
    kWarning,  // Jobs run, but more slowly, or not all of them, or some command will not work.
    kFailed,
  };
  std::string check;  // One word, for scripts.
  Verdict verdict = Verdict::kOk;
  std::string found;
  std::string fix;  // Unless it is ok.
};
using Findings = std::vector<Finding>;

// The node that is to run here: a cluster's, or the one inside a `tine run`.
struct Needs {
  unsigned slots = 0;
  std::uint64_t memory_bytes = 0;
  std::filesystem::path data_dir;  // It need not exist yet.
  bool in_cluster = false;
  bool uses_site_etcd = false;
  ListedTools tools;
};

// Each call and setting that every job needs.
Findings CheckLinux();
// Those, then a job and a command, and what only makes them faster.
Findings CheckKernel();
// The processors, the memory, and what ulimit, sysctl and the control group allow this process.
Findings CheckLimits(const Needs& needs);
Findings CheckDisk(const Needs& needs);
Findings CheckTools(const Needs& needs);
// Those that tasks may start. Each is started, confined, with no input.
Findings CheckListedTools(const Needs& needs);
// Its credentials, its ports, and the site's etcd if it uses that.
Findings CheckNodeSetup(const NodeConfig& config);

}  // namespace tine::doctor
