#include "base/process.h"
#include "cluster/etcd/installed_etcd.h"
#include "tools/doctor/checks.h"
#include "tools/doctor/gdb.h"
#include "tools/doctor/probe_run.h"

namespace tine::doctor {
namespace {

using enum Finding::Verdict;

Finding CheckCompiler() {
  const Result<> compiled = CompileProbe();
  if (compiled) return {"compiler", kOk, "`tine c++` built a program with clang and lld"};
  return {"compiler", kWarning, "programs cannot be built here: " + compiled.error().message,
          "on Debian 12, apt install clang-19 lld-19 libstdc++-12-dev; elsewhere, use the whole of Tine's bundle"};
}

Finding CheckTool(const std::string& name, const std::string& package, Finding::Verdict if_missing,
                  std::string_view needed_by) {
  if (const Result<std::string> path = FindProgram(name, package)) return {name, kOk, *path};
  return {name, if_missing, fmt::format("not found, and {} needs it", needed_by), "apt install " + package};
}

Finding CheckEtcd(Finding::Verdict if_unfit) {
  const Finding found = CheckTool("etcd", "etcd-server", if_unfit, "a cluster");
  const Result<> fit = found.verdict == kOk ? etcd::CheckVersion(found.found) : Result<>();
  return fit ? found : Finding{"etcd", if_unfit, fit.error().message, etcd::kIfOtherVersion};
}

}  // namespace

Findings CheckTools(const Needs& needs) {
  const Finding gdb = CheckGdb();
  if (needs.uses_site_etcd) return {CheckCompiler(), gdb};
  const Finding::Verdict without_etcd = needs.in_cluster ? kFailed : kWarning;
  return {CheckCompiler(), CheckEtcd(without_etcd),
          CheckTool("etcdctl", "etcd-client", without_etcd, "rebuilding a cluster's etcd"), gdb};
}

}  // namespace tine::doctor
