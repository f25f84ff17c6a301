#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/allowance.h"
#include "tools/doctor/checks.h"

namespace tine::doctor {
namespace {

using enum Finding::Verdict;

// A run may have 16 tasks started for each slot, or 2,048 if it cannot end without them (docs/limits.md). Each takes a
// process, a thread and some descriptors.
constexpr std::uint64_t kTasksPerSlot = 16;
constexpr std::uint64_t kMostWaitingTasks = 2048;
constexpr std::uint64_t kProcessesPerTask = 2;
constexpr std::uint64_t kFilesPerTask = 8;
constexpr std::uint64_t kMostConnections = 4096;
constexpr std::uint64_t kLeastWithNoTasks = 64;
// A sandbox's window can come close to this, which is Linux's default.
constexpr std::uint64_t kMappings = 65530;

struct Limit {
  std::uint64_t value;
  std::string_view raise;  // How, given the number.
};

std::uint64_t SoftLimit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

std::uint64_t Sysctl(const std::string& name) {
  std::uint64_t value = 0;
  return std::ifstream("/proc/sys/" + name) >> value ? value : RLIM_INFINITY;
}

// With less than `least` even small jobs may be aborted; with less than `wanted`, large ones.
Finding Judge(const std::string& check, const Limit& limit, std::uint64_t least, std::uint64_t wanted) {
  if (limit.value >= wanted) return {check, kOk, fmt::format("{} allowed", limit.value)};
  return {check, limit.value < least ? kFailed : kWarning,
          fmt::format("{} allowed, and a busy node may need {}", limit.value, wanted),
          fmt::format(fmt::runtime(limit.raise), wanted)};
}

Finding CheckOpenFiles(const Needs& needs) {
  const Limit limit = {SoftLimit(RLIMIT_NOFILE),
                       "raise `ulimit -Hn` to {}: nofile in /etc/security/limits.conf, or a unit's LimitNOFILE"};
  return Judge("open-files", limit, kLeastWithNoTasks + kFilesPerTask * needs.slots,
               kMostConnections + kFilesPerTask * (kMostWaitingTasks + kTasksPerSlot * needs.slots));
}

Finding CheckProcesses(const Needs& needs, const GroupLimits& group) {
  const Limit limits[] = {
      {SoftLimit(RLIMIT_NPROC), "raise `ulimit -u` to {}: nproc in /etc/security/limits.conf, or a unit's LimitNPROC"},
      {group.processes.value_or(RLIM_INFINITY), "raise the control group's pids.max to {}: a unit's TasksMax"},
      {Sysctl("kernel/pid_max"), "sysctl kernel.pid_max={}"},
      {Sysctl("kernel/threads-max"), "sysctl kernel.threads-max={}"}};
  return Judge("processes", std::ranges::min(limits, {}, &Limit::value),
               kLeastWithNoTasks + kProcessesPerTask * needs.slots,
               kProcessesPerTask * (kMostWaitingTasks + kTasksPerSlot * needs.slots));
}

// Each run's memory is a sparse file in memory, mapped whole, that is far larger than what it holds.
Finding CheckSizes() {
  for (const auto& [resource, flag] : {std::pair(RLIMIT_AS, 'v'), std::pair(RLIMIT_FSIZE, 'f')}) {
    if (SoftLimit(resource) == RLIM_INFINITY) continue;
    rlimit limit{};
    getrlimit(resource, &limit);
    std::string fix = fmt::format("ulimit -{} unlimited", flag);
    if (limit.rlim_max != RLIM_INFINITY) fix += ", once its hard limit is gone from /etc/security/limits.conf";
    if (std::getenv("SLURM_JOB_ID") != nullptr) {
      fix = resource == RLIMIT_AS && limit.rlim_max != RLIM_INFINITY
                ? "have Slurm's administrator set VSizeFactor=0, and limit memory with ConstrainRAMSpace=yes instead"
                : fix + ", and give Slurm --propagate=NONE";
    }
    return {"sizes", kFailed, fmt::format("`ulimit -{}` counts the huge sparse files that hold tasks' memory", flag),
            fix};
  }
  return {"sizes", kOk, "no limit on address space or on a file's size"};
}

Finding CheckProcessor(const Needs& needs, const GroupLimits& group) {
  const std::uint64_t cores = std::min<std::uint64_t>(AllowedCores(), group.cores.value_or(UINT64_MAX));
  const std::string found = fmt::format("x86-64-v3, with {} cores to use for {} slots", cores, needs.slots);
  if (needs.slots <= cores) return {"processor", kOk, found};
  return {"processor", kWarning, found,
          fmt::format("set slots to {}, or widen the affinity mask or the control group's quota", cores)};
}

// The rest is for etcd, the kernel and the code itself.
Finding CheckMemory(const Needs& needs) {
  const std::uint64_t allowed_mib = AllowedMemoryBytes() >> 20;
  const std::uint64_t budget_mib = needs.memory_bytes >> 20;
  const std::uint64_t most_mib = allowed_mib / 8 * 7;
  const std::string found = fmt::format("a budget of {} MiB, of the {} MiB allowed", budget_mib, allowed_mib);
  if (budget_mib <= most_mib) return {"memory", kOk, found};
  return {"memory", budget_mib > allowed_mib ? kFailed : kWarning, found,
          fmt::format("set memory_mib to {} or less, or raise the control group's limit", most_mib)};
}

}  // namespace

Findings CheckLimits(const Needs& needs) {
  const GroupLimits group = GroupLimits::Read();
  return {CheckProcessor(needs, group),
          CheckMemory(needs),
          CheckOpenFiles(needs),
          CheckProcesses(needs, group),
          Judge("mappings", {Sysctl("vm/max_map_count"), "sysctl vm.max_map_count={}"}, kMappings, kMappings),
          CheckSizes()};
}

}  // namespace tine::doctor
